package main

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// openTerminal returns a pseudoterminal on which input was typed.
func openTerminal(t *testing.T, input string) *os.File {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { controller.Close() })
	require.NoError(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { terminal.Close() })
	_, err = controller.WriteString(input)
	require.NoError(t, err)
	return terminal
}

func TestRecoverAsksOnlyOnATerminal(t *testing.T) {
	nullDevice, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer nullDevice.Close()
	for name, test := range map[string]struct {
		input                *os.File
		flags                []string
		isAsked, isConfirmed bool
	}{
		"script":   {nullDevice, nil, false, true},
		"yes":      {openTerminal(t, "yes\n"), nil, true, true},
		"no":       {openTerminal(t, "no\n"), nil, true, false},
		"the flag": {openTerminal(t, "no\n"), []string{"--yes"}, false, true},
	} {
		var output bytes.Buffer
		command := newRecoverCommand()
		command.SetContext(t.Context())
		command.SetIn(test.input)
		command.SetOut(&output)
		require.NoError(t, command.ParseFlags(test.flags))
		require.Equal(t, test.isConfirmed, confirmRecovery(command) == nil, name)
		require.Equal(t, test.isAsked, output.Len() > 0, name)
	}
}
