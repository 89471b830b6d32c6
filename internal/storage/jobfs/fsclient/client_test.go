package fsclient

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/gang-cluster/gang/internal/storage/jobfs/fsvolume"
)

func TestMountEndsWithItsContextWhileTheServerIsSilent(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	client := New(Config{Volume: fsvolume.New(fsvolume.Config{}), CacheDirectory: t.TempDir(), Dial: func(context.Context) (net.Conn, error) {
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

func TestBlockCacheDoesNotServeDamagedBytes(t *testing.T) {
	cache, buffer := newBlockCache(nil, t.TempDir()), make([]byte, 3)
	defer cache.close()
	block, _ := cache.pinBlock(blockKey{})
	cache.fillBlock(block, []byte("depth 25"))
	if !cache.readBlock(t.Context(), block, buffer, 5) {
		t.Error("the intact block is not read")
	}
	file, err := cache.openFile()
	if err == nil {
		_, err = file.WriteAt([]byte("9"), 6)
	}
	if err != nil || cache.readBlock(t.Context(), block, buffer, 5) {
		t.Errorf("the damaged block is read, or could not be damaged: %v", err)
	}
}
