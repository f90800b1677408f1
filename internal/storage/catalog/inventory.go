package catalog

import (
	"errors"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const inventoryVersion = 1

// ErrVersion reports an inventory that a newer program wrote.
var ErrVersion = errors.New("unsupported segment inventory version")

// Inventory lists the indexes of one node's segments of one log. Its bitmaps
// are never modified once it is shared.
type Inventory struct {
	// Held segments have an fsynced file that is not known to be damaged.
	Held *roaring.Bitmap
	// Lost segments were held, and have not been verified since on f+1 hosts.
	Lost *roaring.Bitmap
}

// NewInventory returns an empty inventory.
func NewInventory() Inventory { return Inventory{Held: roaring.New(), Lost: roaring.New()} }

// Clone returns a copy that may be modified.
func (i Inventory) Clone() Inventory { return Inventory{Held: i.Held.Clone(), Lost: i.Lost.Clone()} }

// Equal reports whether both inventories list the same segments.
func (i Inventory) Equal(other Inventory) bool {
	// Bitmap.Equals iterates over the values when the container types differ.
	return roaring.Xor(i.Held, other.Held).IsEmpty() && roaring.Xor(i.Lost, other.Lost).IsEmpty()
}

// Encode converts the inventory to its wire form.
func (i Inventory) Encode() *storagepb.Inventory {
	return &storagepb.Inventory{Version: inventoryVersion, Held: encodeBitmap(i.Held), Lost: encodeBitmap(i.Lost)}
}

// ParseInventory is the inverse of Inventory.Encode.
func ParseInventory(encoded *storagepb.Inventory) (Inventory, error) {
	if encoded.GetVersion() > inventoryVersion {
		return Inventory{}, fmt.Errorf("%w %d, this program reads version %d", ErrVersion, encoded.GetVersion(), inventoryVersion)
	}
	held, heldErr := parseBitmap(encoded.GetHeld())
	lost, lostErr := parseBitmap(encoded.GetLost())
	return Inventory{Held: held, Lost: lost}, errors.Join(heldErr, lostErr)
}

func encodeBitmap(bitmap *roaring.Bitmap) []byte {
	bitmap = bitmap.Clone()
	bitmap.RunOptimize()
	encoded, _ := bitmap.ToBytes() // Writing to memory cannot fail.
	return encoded
}

func parseBitmap(encoded []byte) (*roaring.Bitmap, error) {
	bitmap := roaring.New()
	if err := bitmap.UnmarshalBinary(encoded); err != nil {
		return nil, err
	}
	if err := bitmap.Validate(); err != nil {
		return nil, err
	}
	if !bitmap.IsEmpty() && bitmap.Maximum() >= segment.MaxCount {
		return nil, fmt.Errorf("segment index %d is not below %d", bitmap.Maximum(), segment.MaxCount)
	}
	return bitmap, nil
}

// View holds the inventories of one log. Nodes without segments may be absent.
type View map[topology.NodeName]Inventory

// FindHolders returns the nodes that hold a segment, in no particular order.
func (v View) FindHolders(index ct.SegmentIndex) []topology.NodeName {
	var holders []topology.NodeName
	for name, inventory := range v {
		if inventory.Held.Contains(uint32(index)) {
			holders = append(holders, name)
		}
	}
	return holders
}
