package staticlog

import (
	"fmt"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// ReadCheckpointFile verifies a checkpoint that an operator has saved, whatever its line endings and trailing spaces.
func ReadCheckpointFile(path string, log *ct.Log) (ct.Checkpoint, error) {
	content, err := config.ReadCheckpointFile(path)
	if err != nil {
		return ct.Checkpoint{}, err
	}
	checkpoint, err := log.VerifyCheckpoint(content)
	if err != nil {
		return checkpoint, fmt.Errorf("%s: %w", path, err)
	}
	return checkpoint, nil
}
