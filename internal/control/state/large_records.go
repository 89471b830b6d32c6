package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A job's record that exceeds one etcd request is compressed, and written in parts under new keys. The job's own key then
// gets their prefix, in the transaction that deletes all earlier parts. So the change is atomic, like any other.

// partPrefix is followed by the job's ID, the term's revision, a sequence and the part's index. Later records sort last.
const partPrefix = "/gang/parts/"

// partsMarker begins the value that names a record's parts. It is no valid record, so a release without parts refuses it.
const partsMarker = "\x00parts:"

// newPartsRemoval deletes the parts of the job with key jobKey that sort before end.
func newPartsRemoval(jobKey []byte, end string) clientv3.Op {
	prefix := formatPartPrefix(jobKey)
	return clientv3.OpDelete(prefix, clientv3.WithRange(prefix+end))
}

func formatPartPrefix(jobKey []byte) string {
	return partPrefix + strings.TrimPrefix(string(jobKey), jobPrefix) + "/"
}

// splitJobWrite returns the writes that replace write, and parts that must be stored before them.
func (t *Term) splitJobWrite(write clientv3.Op) (writes, parts []clientv3.Op, err error) {
	key := write.KeyBytes()
	if len(write.ValueBytes()) <= maxTransactionBytes {
		return []clientv3.Op{write, newPartsRemoval(key, "\xff")}, nil, nil
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, nil, err
	}
	t.splitCount++
	version := fmt.Sprintf("%016x-%016x/", t.revision, t.splitCount)
	prefix := formatPartPrefix(key) + version
	for part := range slices.Chunk(encoder.EncodeAll(write.ValueBytes(), nil), maxTransactionBytes) {
		parts = append(parts, clientv3.OpPut(fmt.Sprintf("%s%04x", prefix, len(parts)), string(part)))
	}
	return []clientv3.Op{clientv3.OpPut(string(key), partsMarker+prefix), newPartsRemoval(key, version)}, parts, nil
}

// joinParts returns the record for which value stands.
func (t *Term) joinParts(value []byte) ([]byte, error) {
	prefix, hasParts := bytes.CutPrefix(value, []byte(partsMarker))
	if !hasParts {
		return value, nil
	}
	response, err := t.transact(clientv3.OpGet(string(prefix), clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	var compressed []byte
	for _, part := range response.Responses[0].GetResponseRange().Kvs {
		compressed = append(compressed, part.Value...)
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	record, err := decoder.DecodeAll(compressed, nil)
	if err != nil || len(record) == 0 {
		return nil, fmt.Errorf("decode the %d bytes under %s: %v: %w", len(compressed), prefix, err, ErrUnreadable) //nolint:errorlint // err may be nil.
	}
	return record, nil
}

func isPartWrite(write clientv3.Op) bool {
	return write.IsPut() && bytes.HasPrefix(write.KeyBytes(), []byte(partPrefix))
}
