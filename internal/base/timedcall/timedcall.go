// Package timedcall bounds the wait for a function that cannot be canceled, such as one that reads
// files of the kernel.
package timedcall

import (
	"time"

	"golang.org/x/sync/singleflight"
)

// Call runs at most one function at a time. Its zero value is ready for use.
type Call[T any] struct {
	group singleflight.Group
}

// Run returns the result of function, or the zero value and false after timeout. While an earlier
// function is still running, it waits for that one's result instead.
func (c *Call[T]) Run(timeout time.Duration, function func() T) (value T, ok bool) {
	select {
	case result := <-c.group.DoChan("", func() (any, error) { return function(), nil }):
		return result.Val.(T), true
	case <-time.After(timeout):
		return value, false
	}
}
