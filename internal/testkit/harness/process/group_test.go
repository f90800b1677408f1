package process

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const directoryVariable = "PROCESS_TEST_DIRECTORY"

// The test binary runs this test again as the creator of a group, then kills it.
func TestPausedMemberDiesWithKilledCreator(t *testing.T) {
	group, err := NewGroup()
	require.NoError(t, err)
	defer group.Close()
	if directory := os.Getenv(directoryVariable); directory != "" {
		member, err := group.Start([]string{"nohup", "sleep", "120"}, nil, filepath.Join(directory, "member.log"))
		require.NoError(t, err)
		require.NoError(t, member.Pause())
		fmt.Println(member.PID())
		time.Sleep(2 * time.Minute)
		return
	}

	directory := t.TempDir()
	logFile := filepath.Join(directory, "creator.log")
	creator, err := group.Start([]string{os.Args[0], "-test.run", t.Name()}, []string{directoryVariable + "=" + directory}, logFile)
	require.NoError(t, err)
	var pid int
	require.Eventually(t, func() bool {
		output, _ := os.ReadFile(logFile)
		_, err := fmt.Sscan(string(output), &pid)
		return err == nil
	}, time.Minute, time.Millisecond)
	member, err := Adopt(pid)
	require.NoError(t, err)
	require.NoError(t, Kill(creator))
	require.Eventually(t, func() bool { return !member.IsAlive() }, time.Minute, time.Millisecond)
}
