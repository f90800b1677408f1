// Package ringtest is a deterministic object store for the keys of one ring, with the faults of a real one.
package ringtest

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/ring"
)

// The errors of a request, besides ring.ErrConflict.
var (
	ErrDown      = errors.New("the bucket is down")
	ErrThrottled = errors.New("the key was written less than 1 s ago")
	ErrTimeout   = errors.New("the request to the bucket timed out")
	ErrReset     = errors.New("the connection to the bucket was reset")
)

// Snapshot is the keys at one time.
type Snapshot map[int]ring.Object

// Bucket is a ring.BlockingStore without delays or random faults, and Connect adds those. It is not safe for concurrent use.
type Bucket struct {
	// IsDown makes every request fail.
	IsDown bool
	// LimitsWrites refuses a second write of a key within 1 s.
	LimitsWrites bool
	// ListsOnlyKeys omits the tags and the modification times from a listing.
	ListsOnlyKeys bool
	// OnWrite, if not nil, runs after each PUT that takes effect.
	OnWrite func(slot int)
	// The counts include the requests that fail.
	ListCount, GetCount, PutCount, ThrottledCount int

	now     func() time.Time
	objects Snapshot
}

// NewBucket returns an empty bucket, whose clock is now.
func NewBucket(now func() time.Time) *Bucket { return &Bucket{now: now, objects: Snapshot{}} }

// getVersion has the resolution of HTTP's dates.
func (b *Bucket) getVersion(slot int) ring.Version {
	object := b.objects[slot]
	return ring.Version{Tag: object.Tag, LastModified: object.LastModified.Truncate(time.Second), ServiceTime: b.now().Truncate(time.Second)}
}

// ListSlots implements ring.BlockingStore.
func (b *Bucket) ListSlots(context.Context) (map[int]ring.Version, error) {
	b.ListCount++
	if b.IsDown {
		return nil, ErrDown
	}
	versions := make(map[int]ring.Version, len(b.objects))
	for slot := range b.objects {
		version := b.getVersion(slot)
		if b.ListsOnlyKeys {
			version = ring.Version{ServiceTime: version.ServiceTime}
		}
		versions[slot] = version
	}
	return versions, nil
}

// GetSlot implements ring.BlockingStore.
func (b *Bucket) GetSlot(_ context.Context, slot, maxBytes int) (ring.Object, error) {
	b.GetCount++
	if b.IsDown {
		return ring.Object{}, ErrDown
	}
	object, exists := b.objects[slot]
	if !exists {
		return ring.Object{}, nil
	}
	return ring.Object{Version: b.getVersion(slot), Content: slices.Clone(object.Content[:min(maxBytes, len(object.Content))])}, nil
}

// PutSlot implements ring.BlockingStore.
func (b *Bucket) PutSlot(_ context.Context, slot int, expected ring.Tag, content ring.Content) (ring.Version, error) {
	b.PutCount++
	switch object, exists := b.objects[slot]; {
	case b.IsDown:
		return ring.Version{}, ErrDown
	case b.LimitsWrites && exists && b.now().Sub(object.LastModified) < time.Second:
		b.ThrottledCount++
		return ring.Version{}, ErrThrottled
	case object.Tag != expected:
		return ring.Version{}, ring.ErrConflict
	}
	b.Overwrite(slot, slices.Concat(content.Encode()...))
	if b.OnWrite != nil {
		b.OnWrite(slot)
	}
	return b.getVersion(slot), nil
}

// Overwrite writes a key without a condition. As in S3, the tag depends only on the content.
func (b *Bucket) Overwrite(slot int, content []byte) {
	digest := sha256.Sum256(content)
	b.objects[slot] = ring.Object{Version: ring.Version{Tag: ring.Tag(hex.EncodeToString(digest[:8])), LastModified: b.now()}, Content: content}
}

// Delete removes a key.
func (b *Bucket) Delete(slot int) { delete(b.objects, slot) }

// TakeSnapshot copies the keys.
func (b *Bucket) TakeSnapshot() Snapshot { return maps.Clone(b.objects) }

// RestoreVolume returns to snapshot with its modification times, which leaves no evidence. A nil snapshot empties the bucket.
func (b *Bucket) RestoreVolume(snapshot Snapshot) {
	clear(b.objects)
	maps.Copy(b.objects, snapshot)
}

// RestoreByUpload returns to snapshot by writing only the keys that differ, as a synchronization tool does.
func (b *Bucket) RestoreByUpload(snapshot Snapshot) {
	maps.DeleteFunc(b.objects, func(slot int, _ ring.Object) bool { return snapshot[slot].Tag == "" })
	for slot, object := range snapshot {
		if b.objects[slot].Tag != object.Tag {
			b.Overwrite(slot, object.Content)
		}
	}
}
