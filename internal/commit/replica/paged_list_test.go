package replica

import (
	"slices"
	"testing"
)

func TestAppendAfterTruncationLeavesTheOriginalUnchanged(t *testing.T) {
	const pageLength, length = 4, 10
	listValues := func(list pagedList[int]) (values []int) {
		for value := range list.iterate(0, list.length) {
			values = append(values, *value)
		}
		return values
	}
	original, values := pagedList[int]{pageLength: pageLength}, []int(nil)
	for value := range length {
		original.append(value)
		values = append(values, value)
	}
	for prefixLength := range length + 1 {
		branch, expected := original.truncate(prefixLength), slices.Clone(values[:prefixLength])
		for range pageLength + 1 {
			branch.append(-1)
			expected = append(expected, -1)
		}
		if actual := listValues(original); !slices.Equal(actual, values) {
			t.Errorf("prefix length %d: the original is %v, expected %v", prefixLength, actual, values)
		}
		for pageCount := range 2 {
			if actual := listValues(branch.dropPages(pageCount)); !slices.Equal(actual, expected[pageCount*pageLength:]) {
				t.Errorf("prefix length %d: %v without %d pages is %v", prefixLength, expected, pageCount, actual)
			}
		}
	}
}
