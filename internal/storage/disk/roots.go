package disk

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// verifiedSuffix names a log's array of verificationRecord, by segment index. The file is a
// cache: a missing or damaged record only causes another comparison with the published root.
const verifiedSuffix = ".verified"

// rootTimeout leaves a request time to read its tile while the write set is silent.
const rootTimeout = 300 * time.Millisecond

// verificationRecord states that one file has the published root of its segment. It covers
// the file's inode and creation time, so it applies to no replaced or restored file.
type verificationRecord [sha256.Size]byte

// computeVerificationRecord uses the change time on a file system without creation times.
func computeVerificationRecord(file *os.File, reader *segment.Reader) (verificationRecord, error) {
	var stat unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &stat); err != nil {
		return verificationRecord{}, fmt.Errorf("statx %s: %w", file.Name(), err)
	}
	timestamp := cmp.Or(stat.Btime, stat.Ctime)
	return sha256.Sum256(fmt.Appendln(nil, reader.Root(), stat.Ino, timestamp.Sec, timestamp.Nsec)), nil
}

func (d *Disk) isVerified(id segment.ID, expected verificationRecord) bool {
	file, err := os.Open(d.getLogPath(id.Log) + verifiedSuffix)
	if err != nil {
		return false
	}
	defer file.Close()
	var stored verificationRecord
	_, err = file.ReadAt(stored[:], int64(id.Index)*sha256.Size)
	return err == nil && stored == expected
}

// storeVerification ignores errors, so that a node with a full disk still serves reads.
func (d *Disk) storeVerification(id segment.ID, record verificationRecord) {
	if d.options.IsReadOnly {
		return
	}
	if file, err := os.OpenFile(d.getLogPath(id.Log)+verifiedSuffix, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		defer file.Close()
		_, _ = file.WriteAt(record[:], int64(id.Index)*sha256.Size)
	}
}

// renewVerification keeps a file verified after a rename, which sets its change time.
func (d *Disk) renewVerification(id segment.ID, file *os.File, previous verificationRecord, reader *segment.Reader) {
	if current, err := computeVerificationRecord(file, reader); err == nil && d.isVerified(id, previous) {
		d.storeVerification(id, current)
	}
}

// VerifyRoot compares the held copy of segment id with its published root, and quarantines it like Inspect.
func (d *Disk) VerifyRoot(id segment.ID, published ct.Hash) error {
	return d.inspectFile(id, func(_ *os.File, reader *segment.Reader, record verificationRecord) error {
		return d.compareRoot(id, reader, record, published)
	})
}

func (d *Disk) compareRoot(id segment.ID, reader *segment.Reader, record verificationRecord, published ct.Hash) error {
	err := reader.VerifyRoot(published)
	if err == nil {
		d.storeVerification(id, record)
	}
	return err
}

// checkRoot returns an error unless the file of record is known to have the published root.
// A shard that is being imported has no published roots, and serves no tiles; see ReadKeys.
func (d *Disk) checkRoot(ctx context.Context, id segment.ID, reader *segment.Reader, record verificationRecord) error {
	if d.isVerified(id, record) {
		return nil
	}
	// The node's own WAL is as good a proof as a record, but the write set's answer has precedence.
	isRootInWAL := d.options.IsRootInWAL != nil && d.options.IsRootInWAL(id, reader.Root())
	if isRootInWAL {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, rootTimeout)
		defer cancel()
	}
	published, err := d.options.ReadRoot(ctx, id)
	if errors.Is(err, writeset.ErrNotCreated) || err != nil && isRootInWAL {
		return nil
	} else if err != nil {
		// The cause is not wrapped, because a member's EIO must not quarantine this copy.
		return fmt.Errorf("the copy of %s is not verified: %s", id, err.Error())
	}
	return d.compareRoot(id, reader, record, published)
}
