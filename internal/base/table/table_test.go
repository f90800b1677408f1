package table

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

func TestRemovedValueIsOnlyForEarlierWork(t *testing.T) {
	var table Table[string, int]
	table.Add("a", 1)
	table.Add("b", 2)
	table.Add("c", 3)
	earlier := table.List()
	table.Remove("b")
	table.Remove("absent")
	if actual := table.List(); !slices.Equal(actual, []int{1, 3}) || !slices.Equal(earlier, []int{1, 2, 3}) {
		t.Errorf("List returned %v before and %v after the removal of 2", earlier, actual)
	}
	if actual := []int{table.Find("a"), table.Find("b"), table.Get("b"), table.Get("absent")}; !slices.Equal(actual, []int{1, 0, 2, 0}) {
		t.Errorf("lookups returned %v, expected [1 0 2 0]", actual)
	}
	defer func() {
		if recover() == nil {
			t.Error("Add accepted a removed key")
		}
	}()
	table.Add("b", 4)
}

func TestTaskRunsWhileItsElementIsPresent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table[string, string]
		var running sync.Map
		expectRunning := func(expected ...string) {
			t.Helper()
			var actual []string
			for key := range running.Range {
				actual = append(actual, key.(string))
			}
			if slices.Sort(actual); !slices.Equal(actual, expected) {
				t.Errorf("tasks %v are running, expected %v", actual, expected)
			}
		}
		table.Add("a", "a")
		ctx, cancel := context.WithCancel(t.Context())
		var run sync.WaitGroup
		run.Go(func() {
			table.Run(ctx, func(ctx context.Context, value string) {
				running.Store(value, true)
				<-ctx.Done()
				running.Delete(value)
			})
		})
		synctest.Wait()
		table.Add("b", "b")
		synctest.Wait()
		expectRunning("a", "b")
		table.Remove("a")
		expectRunning("b")
		cancel()
		run.Wait()
		table.Add("c", "c")
		synctest.Wait()
		expectRunning()
	})
}
