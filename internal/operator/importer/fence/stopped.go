package fence

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
)

// RefuseRunningTesseraCT returns observe, which now fails if location is the storage directory of a running
// TesseraCT. That process takes its lock at each checkpoint interval, even if it publishes nothing.
func RefuseRunningTesseraCT(location string, observe Fence) Fence {
	return func(ctx context.Context, log *ct.Log, source staticlog.Source, verify Verifier) (final FinalTree, _ error) {
		group, ctx := errgroup.WithContext(ctx)
		pollContext, stopPolling := context.WithCancel(ctx)
		group.Go(func() (err error) {
			defer stopPolling()
			final, err = observe(ctx, log, source, verify)
			return err
		})
		group.Go(func() error {
			lock := getPublicationLock(location)
			switch processIDs, err := lock.listHolders(pollContext, 0, time.Now().Add(math.MaxInt64)); {
			case err == nil:
				return fmt.Errorf("processes %v lock %s, so the source is still running; stop it first, or fence it with --tesseract-directory", processIDs, lock.path)
			case errors.Is(err, fs.ErrNotExist), errors.Is(err, context.Canceled): // A URL or a bucket has no such file.
				return nil
			default:
				return err
			}
		})
		err := group.Wait()
		return final, err
	}
}
