package marker

import "context"

// WasCopied returns the field WasCopied of the result of Open.
func WasCopied(directory, contentName string) (bool, error) {
	m, err := Open(directory, contentName)
	return err == nil && m.WasCopied, err
}

// Run is Marker.Run for the current marker of directory.
func Run(ctx context.Context, directory string) error {
	m, err := Open(directory, FileName)
	if err != nil {
		return err
	}
	return m.Run(ctx)
}
