package catalog

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	// pageSegments limits each bitmap of a page to 8 KiB.
	pageSegments = 1 << 16
	// pageSeparator sorts before every character of a node name, so a record's pages are adjacent, with page 0 first.
	pageSeparator, afterPageSeparator = "#", "$"
)

// pageIndex numbers the runs of pageSegments segments.
type pageIndex uint64

func formatKey(logID ct.LogID, name topology.NodeName) string {
	return fmt.Sprintf("/segments/%x/%s", logID[:], name)
}

// formatPageKey returns the key of a page of the record at recordKey.
func formatPageKey(recordKey string, page pageIndex) string {
	if page == 0 {
		return recordKey
	}
	return fmt.Sprint(recordKey, pageSeparator, page)
}

// parsePageKey is the inverse of formatPageKey.
func parsePageKey(key []byte) (recordKey string, _ pageIndex, _ error) {
	recordKey, digits, hasPage := strings.Cut(string(key), pageSeparator)
	if !hasPage {
		return recordKey, 0, nil
	}
	page, err := strconv.ParseUint(digits, 10, 8)
	return recordKey, pageIndex(page), err
}

func parsePage(value []byte) (Inventory, error) {
	var encoded storagepb.Inventory
	if err := proto.Unmarshal(value, &encoded); err != nil {
		return Inventory{}, err
	}
	return ParseInventory(&encoded)
}

// selectPage returns the segments of i in page.
func (i Inventory) selectPage(page pageIndex) Inventory {
	mask := roaring.New()
	mask.AddRange(uint64(page)*pageSegments, uint64(page+1)*pageSegments)
	return Inventory{Held: roaring.And(i.Held, mask), Lost: roaring.And(i.Lost, mask)}
}

// getLastPage returns the last page that has a segment of i, or 0.
func (i Inventory) getLastPage() (last pageIndex) {
	for _, bitmap := range []*roaring.Bitmap{i.Held, i.Lost} {
		if !bitmap.IsEmpty() {
			last = max(last, pageIndex(bitmap.Maximum()/pageSegments))
		}
	}
	return last
}

// merge adds the segments of other to an inventory that is not shared.
func (i Inventory) merge(other Inventory) {
	i.Held.Or(other.Held)
	i.Lost.Or(other.Lost)
}
