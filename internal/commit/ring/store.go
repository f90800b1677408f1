package ring

import (
	"context"
	"errors"
	"time"
)

// ErrConflict reports that a PUT's precondition did not hold.
var ErrConflict = errors.New("the key does not have the expected tag")

// Tag identifies the content of a key. It is empty for an absent key.
type Tag string

// Version describes a key. Its times are on the service's clock.
type Version struct {
	Tag          Tag
	LastModified time.Time
	// ServiceTime is no earlier than the response's Date. It is zero if the service sends none.
	ServiceTime time.Time
}

// Object is the first bytes of a key. It is the zero value for an absent key.
type Object struct {
	Version
	Content []byte
}

// Store is one shard's keys, which are numbered from 0. Its reads are strongly consistent. It follows the
// rules of Environment. After an error, a timeout included, a PUT may take effect at any later time.
type Store interface {
	// ListSlots yields the keys that exist. Their tags may be empty, because S3's listing need not have them.
	ListSlots(timeout time.Duration, callback func(map[int]Version, error))
	// GetSlot yields the key's first maxBytes bytes.
	GetSlot(slot, maxBytes int, timeout time.Duration, callback func(Object, error))
	// PutSlot writes the key atomically if it has the expected tag. The result needs no LastModified.
	PutSlot(slot int, expected Tag, content Content, timeout time.Duration, callback func(Version, error))
}

// BlockingStore is a Store for goroutines. It is safe for concurrent use.
type BlockingStore interface {
	ListSlots(ctx context.Context) (map[int]Version, error)
	GetSlot(ctx context.Context, slot, maxBytes int) (Object, error)
	PutSlot(ctx context.Context, slot int, expected Tag, content Content) (Version, error)
}
