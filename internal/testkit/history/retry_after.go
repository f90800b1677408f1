package history

import (
	"errors"
	"net/http"
	"strconv"
	"time"
)

// ParseRetryAfter returns the delay that a Retry-After value states in either form of RFC 9110, section 10.2.3.
// A date is relative to the response's Date value, or to the local clock if that is invalid.
func ParseRetryAfter(value, responseDate string) (delay time.Duration, isValid bool) {
	if seconds, err := strconv.ParseUint(value, 10, 31); err == nil || errors.Is(err, strconv.ErrRange) {
		return time.Duration(seconds) * time.Second, true
	}
	retryTime, err := http.ParseTime(value)
	if err != nil {
		return 0, false
	}
	serverTime, err := http.ParseTime(responseDate)
	if err != nil {
		serverTime = time.Now()
	}
	return max(retryTime.Sub(serverTime), 0), true
}
