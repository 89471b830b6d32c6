package jobfs

import (
	"context"
	"errors"
	"net"
	"testing"
)

func TestMountEndsWithItsContextWhileTheServerIsSilent(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	client := NewClient(ClientConfig{Volume: NewVolume(VolumeConfig{}), CacheDirectory: t.TempDir(), Dial: func(context.Context) (net.Conn, error) {
		conn, server := net.Pipe()
		t.Cleanup(func() { server.Close() })
		cancel()
		return conn, nil
	}})
	defer client.Close()
	if _, err := client.Mount(ctx, MountConfig{Path: t.TempDir()}); !errors.Is(err, context.Canceled) {
		t.Errorf("Mount returned %v, expected %v", err, context.Canceled)
	}
}
