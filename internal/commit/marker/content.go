package marker

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"regexp"
	"strings"
)

// endsPrefix starts the marker's last line, which directories of format 2 lack.
const endsPrefix = "ends "

var identityPattern = regexp.MustCompile(`^tilelog marker 1 inode \d+ birth \d+\.\d{9}\n(` + handlePrefix + `[0-9a-f]+\n)?$`)

func formatContent(identity string, ends logEnds) string {
	encoded, _ := json.Marshal(ends) // Strings and integers always encode.
	return fmt.Sprintf("%s%s%08x %s\n", identity, endsPrefix, crc32.ChecksumIEEE(append([]byte(identity), encoded...)), encoded)
}

// parseContent returns an empty identity for damaged content.
func parseContent(content string) (identity string, ends logEnds) {
	identity, line, hasEnds := strings.Cut(content, endsPrefix)
	_, encoded, _ := strings.Cut(line, " ")
	if !identityPattern.MatchString(identity) || hasEnds && (json.Unmarshal([]byte(encoded), &ends) != nil || formatContent(identity, ends) != content) {
		return "", nil
	}
	return identity, ends
}
