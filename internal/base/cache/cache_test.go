package cache

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestEvictsLeastRecentlyUsedByBytes(t *testing.T) {
	c := NewBytes[int](2 * (1000 + entryOverhead))
	var loaded []int
	for _, length := range []int{1000, 999, 1000, 998, 1000, 999, 5000, 5000} {
		value, err := c.Get(t.Context(), length, func() ([]byte, error) {
			loaded = append(loaded, length)
			return make([]byte, length), nil
		})
		if err != nil || len(value) != length || c.size > c.capacity {
			t.Fatalf("key %d: length %d, error %v, size %d", length, len(value), err, c.size)
		}
	}
	if expected := []int{1000, 999, 998, 999, 5000, 5000}; !slices.Equal(loaded, expected) {
		t.Errorf("loaded %v, expected %v", loaded, expected)
	}
}

func TestWaiterOfFailedLoad(t *testing.T) {
	errLoad := errors.New("load failed")
	for name, test := range map[string]struct {
		loaderTimeout, waiterTimeout time.Duration
		expected                     error
	}{
		"shares the error":              {time.Hour, time.Hour, errLoad},
		"retries after a canceled load": {time.Second, time.Hour, nil},
		"observes its own deadline":     {time.Hour, time.Second, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := NewBytes[int](1000)
			getValue := func(timeout time.Duration, loadErr error) error {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := c.Get(ctx, 1, func() ([]byte, error) {
					time.Sleep(time.Minute)
					return nil, loadErr
				})
				return err
			}
			loaderErr := make(chan error)
			go func() { loaderErr <- getValue(test.loaderTimeout, errLoad) }()
			synctest.Wait()
			if err := getValue(test.waiterTimeout, nil); !errors.Is(err, test.expected) {
				t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
			}
			if <-loaderErr == nil {
				t.Errorf("%s: the failed load returned no error", name)
			}
			time.Sleep(time.Minute)
		})
	}
}
