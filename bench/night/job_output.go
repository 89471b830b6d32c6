package main

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
)

// jobOutput collects a stream of a running job.
type jobOutput struct {
	mu     sync.Mutex
	buffer bytes.Buffer
	// written has a value after each write.
	written chan struct{}
}

func newJobOutput() *jobOutput { return &jobOutput{written: make(chan struct{}, 1)} }

func (o *jobOutput) Write(data []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	select {
	case o.written <- struct{}{}:
	default:
	}
	return o.buffer.Write(data)
}

func (o *jobOutput) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.buffer.String()
}

// waitForText must not be called concurrently.
func (o *jobOutput) waitForText(ctx context.Context, text string) error {
	for !strings.Contains(o.String(), text) {
		select {
		case <-o.written:
		case <-ctx.Done():
			if !strings.Contains(o.String(), text) {
				return fmt.Errorf("wait for %q: %w", text, context.Cause(ctx))
			}
		}
	}
	return nil
}
