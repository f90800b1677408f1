package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

// MirrorMode says whether a head's commit waits for the mirror. See journal/mirror-commits.md.
type MirrorMode uint32

// The modes. The values are stored.
const (
	Asynchronous MirrorMode = iota
	// Synchronous heads are signed only once the ring has them.
	Synchronous
	// Leaving heads are too, but they close the ring. Only a term that has committed one continues asynchronously.
	Leaving
	// Detaching heads are an operator's way out without the ring. They are signed only once every fenced member has them.
	Detaching
)

func (m MirrorMode) String() string {
	return [...]string{"asynchronous", "synchronous", "leaving", "detaching"}[m]
}

// MarshalText returns the mode's name.
func (m MirrorMode) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (m *MirrorMode) UnmarshalText(text []byte) error {
	for mode := range Detaching + 1 {
		if mode.String() == string(text) {
			*m = mode
			return nil
		}
	}
	return fmt.Errorf("unknown mirror mode %q", text)
}

// NeedsPut reports whether the ring must confirm a head of this mode.
func (m MirrorMode) NeedsPut() bool { return m == Synchronous || m == Leaving }

// RingID distinguishes a ring from every other, also from an earlier one at the same location.
type RingID uint64

// LocationDigest identifies a bucket's name and prefix.
type LocationDigest uint64

// NewLocationDigest hashes location.
func NewLocationDigest(location string) LocationDigest {
	digest := sha256.Sum256([]byte(location))
	return LocationDigest(binary.BigEndian.Uint64(digest[:]))
}

// MirrorState is a head's relation to the mirror. Only Mode is set unless it needs a PUT.
type MirrorState struct {
	Mode     MirrorMode
	RingID   RingID
	Location LocationDigest
	// RingHint is the number of the last object that was confirmed when the head was written. It only shortens a search.
	RingHint uint64
	// RebuildCounter is that of the last epoch that continued the ring on new members, or zero.
	RebuildCounter EpochCounter
}

func parseMirrorState(message *protocolpb.MirrorState) MirrorState {
	return MirrorState{
		Mode: MirrorMode(message.GetMode()), RingID: RingID(message.GetRingId()),
		Location: LocationDigest(message.GetLocationDigest()), RingHint: message.GetRingHint(), RebuildCounter: EpochCounter(message.GetRebuildCounter()),
	}
}

func (s MirrorState) encode() *protocolpb.MirrorState {
	if s.Mode == Asynchronous {
		return nil
	}
	return &protocolpb.MirrorState{
		Mode: uint32(s.Mode), RingId: uint64(s.RingID), LocationDigest: uint64(s.Location), RingHint: s.RingHint, RebuildCounter: uint64(s.RebuildCounter),
	}
}
