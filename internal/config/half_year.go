package config

import (
	"regexp"
	"strconv"
	"time"
)

var halfYearPattern = regexp.MustCompile(`^([12]\d{3})h([12])$`)

// ParseHalfYear returns the start of a half-year such as "2027h1".
func ParseHalfYear(name string) (start time.Time, isHalfYear bool) {
	match := halfYearPattern.FindStringSubmatch(name)
	if match == nil {
		return time.Time{}, false
	}
	year, _ := strconv.Atoi(match[1])
	start = time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC)
	if match[2] == "2" {
		start = start.AddDate(0, 6, 0)
	}
	return start, true
}
