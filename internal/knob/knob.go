// Package knob switches experimental settings every 10 s of the wall clock, so that all nodes alternate together.
package knob

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var current atomic.Pointer[[8]float64]

// Get returns one column of the current line of the file that TILELOG_EXPERIMENT names.
func Get(column int) float64 { return current.Load()[column] }

func init() {
	current.Store(new([8]float64))
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			content, _ := os.ReadFile(os.Getenv("TILELOG_EXPERIMENT"))
			lines := strings.Split(strings.TrimSpace(string(content)), "\n")
			var values [8]float64
			for i, field := range strings.Fields(lines[int(time.Now().Unix()/10)%len(lines)]) {
				values[i], _ = strconv.ParseFloat(field, 64)
			}
			current.Store(&values)
		}
	}()
}
