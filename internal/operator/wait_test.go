package operator

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTruncateListLeavesInputUnchanged(t *testing.T) {
	items := strings.Fields("a b c d e f g h")
	require.Equal(t, "a b c d e f and 2 more", strings.Join(truncateList(items), " "))
	require.Equal(t, strings.Fields("a b c d e f g h"), items)
}
