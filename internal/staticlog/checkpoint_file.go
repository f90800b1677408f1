package staticlog

import (
	"fmt"
	"strings"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/ct"
)

// ReadCheckpointFile verifies a checkpoint that an operator has saved, whatever its line endings.
func ReadCheckpointFile(path string, log *ct.Log) (ct.Checkpoint, error) {
	content, err := config.ReadTextFile(path)
	if err != nil {
		return ct.Checkpoint{}, err
	}
	checkpoint, err := log.VerifyCheckpoint([]byte(strings.TrimSpace(strings.ReplaceAll(string(content), "\r\n", "\n")) + "\n"))
	if err != nil {
		return checkpoint, fmt.Errorf("%s: %w", path, err)
	}
	return checkpoint, nil
}
