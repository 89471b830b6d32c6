package state

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

const (
	requestTimeout = 10 * time.Second
	// A transaction stays within etcd's default limits of 128 operations and 1.5 MiB.
	maxTransactionOperations = 120
	maxTransactionBytes      = 1 << 20
	// loadPageSize is the number of keys in one read.
	loadPageSize = 10_000
)

// Term is one period of leadership. Load and Commit must not be called concurrently.
type Term struct {
	ctx    context.Context
	resign func()
	client *clientv3.Client
	// revision is that of this term's write of the leader key.
	revision int64
	// confirmedRevision is one at which this term was still the newest.
	confirmedRevision *atomic.Uint64
	// countsWrites is set for an external etcd. initialRevision is then the version of writeCountKey.
	countsWrites    bool
	initialRevision uint64
	lineage         string
	outdatedReason  *atomic.Pointer[string]
	// writeCount is the number of times that the term has written writeCountKey.
	writeCount uint64
	// splitCount is the number of records that the term has stored in parts.
	splitCount uint64
}

// Done is closed when the term is known to have ended.
func (t *Term) Done() <-chan struct{} {
	return t.ctx.Done()
}

// Resign ends the term.
func (t *Term) Resign() {
	t.resign()
}

func (t *Term) begin(name string) error {
	ctx, cancel := context.WithTimeout(t.ctx, requestTimeout)
	defer cancel()
	takeOver := clientv3.OpPut(leaderKey, name)
	response, err := t.client.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(lineageKey), "=", 0)).
		Then(takeOver, clientv3.OpPut(lineageKey, rand.Text())).Else(takeOver).Commit()
	if err != nil {
		return err
	}
	t.revision, t.confirmedRevision = response.Header.Revision, new(atomic.Uint64)
	if response, err = t.transact(clientv3.OpGet(lineageKey), clientv3.OpGet(outdatedKey), clientv3.OpGet(writeCountKey)); err != nil {
		return err
	}
	getValue := func(index int) string {
		if pairs := response.Responses[index].GetResponseRange().Kvs; len(pairs) > 0 {
			return string(pairs[0].Value)
		}
		return ""
	}
	t.lineage, t.outdatedReason = getValue(0), new(atomic.Pointer[string])
	t.outdatedReason.Store(new(getValue(1)))
	if t.initialRevision = uint64(t.revision - 1); t.countsWrites {
		t.initialRevision = getVersion(response, 2)
	}
	return nil
}

// GetInitialRevision returns the newest revision from before the term, and the lineage in which it counts.
func (t *Term) GetInitialRevision() (lineage string, revision uint64) {
	return t.lineage, t.initialRevision
}

// GetConfirmedRevision returns a revision that includes the term's commits, and that every later term begins with.
func (t *Term) GetConfirmedRevision() uint64 { return t.confirmedRevision.Load() }

// MarkOutdated stores, for this and all later terms, why the records are known to lack earlier commits.
func (t *Term) MarkOutdated(reason string) error {
	_, err := t.transact(clientv3.OpPut(outdatedKey, reason))
	if err == nil {
		t.outdatedReason.Store(&reason)
	}
	return err
}

// GetOutdatedReason returns "" unless MarkOutdated has been called for these records.
func (t *Term) GetOutdatedReason() string { return *t.outdatedReason.Load() }

// transact runs operations if the term is still the newest. It ends the term after any error, since
// the outcome may be unknown.
func (t *Term) transact(operations ...clientv3.Op) (*clientv3.TxnResponse, error) {
	return t.transactIf(nil, operations...)
}

// transactIf is transact, except that the term also ends unless conditions hold.
func (t *Term) transactIf(conditions []clientv3.Cmp, operations ...clientv3.Op) (*clientv3.TxnResponse, error) {
	if t.ctx.Err() != nil {
		return nil, ErrNotLeader
	}
	if len(operations) == 0 {
		// etcd consults a quorum only for a transaction that writes or has a linearizable read. Without
		// one, a deposed leader would compare its own stale copy of the key.
		operations = []clientv3.Op{clientv3.OpGet(leaderKey)}
	}
	ctx, cancel := context.WithTimeout(t.ctx, requestTimeout)
	defer cancel()
	response, err := t.client.Txn(ctx).If(append(conditions, clientv3.Compare(clientv3.ModRevision(leaderKey), "=", t.revision))...).Then(operations...).Commit()
	if err == nil && !response.Succeeded {
		err = ErrNotLeader
	}
	if err != nil {
		t.Resign()
		return nil, err
	}
	t.confirmedRevision.Store(uint64(response.Header.Revision))
	return response, nil
}

// Load reads all records.
func (t *Term) Load() (*statepb.Snapshot, error) {
	snapshot := &statepb.Snapshot{}
	// The version comes first, so that a newer format is reported as such and not as damage.
	for _, keys := range [][2]string{{versionKey, versionKey + "\x00"}, {recordPrefix, versionKey}} {
		for start := keys[0]; start != ""; {
			var err error
			if start, err = t.loadPage(snapshot, start, keys[1]); err != nil {
				return nil, fmt.Errorf("load records: %w", err)
			}
		}
	}
	return snapshot, nil
}

// loadPage adds keys from start up to end, and returns the start of the next page or "".
func (t *Term) loadPage(snapshot *statepb.Snapshot, start, end string) (string, error) {
	response, err := t.transact(clientv3.OpGet(start, clientv3.WithRange(end), clientv3.WithLimit(loadPageSize)))
	if err != nil {
		return "", err
	}
	page := response.Responses[0].GetResponseRange()
	for _, pair := range page.Kvs {
		value, err := t.expandRecord(pair.Key, pair.Value)
		if err == nil {
			err = decodeRecord(snapshot, string(pair.Key), value)
		}
		if err != nil {
			return "", err
		}
	}
	if !page.More {
		return "", nil
	}
	return string(page.Kvs[len(page.Kvs)-1].Key) + "\x00", nil
}

// Commit stores changes in order, in as few transactions as etcd's limits permit. Without changes it
// verifies that the term is still the newest, which takes no disk write. After an error, any prefix
// of changes may be stored, and the term has ended.
func (t *Term) Commit(changes []*statepb.Change) error {
	var pending transaction
	for _, change := range changes {
		groups, err := t.groupWrites(change)
		if err != nil {
			t.Resign()
			return err
		}
		for _, writes := range groups {
			if !pending.hasRoom(writes) {
				if err := t.storeWrites(pending.writes); err != nil {
					return err
				}
				pending = transaction{}
			}
			pending.add(writes)
		}
	}
	return t.storeWrites(pending.writes)
}

func (t *Term) storeWrites(writes []clientv3.Op) error {
	var conditions []clientv3.Cmp
	if t.countsWrites {
		// An etcd that has returned with a snapshot from this term still has the term's leader key.
		conditions = []clientv3.Cmp{clientv3.Compare(clientv3.Version(writeCountKey), "=", int64(t.initialRevision+t.writeCount))}
		if len(writes) > 0 {
			writes = append(writes, clientv3.OpPut(writeCountKey, ""))
			t.writeCount++
		}
	}
	if _, err := t.transactIf(conditions, writes...); err != nil {
		return fmt.Errorf("store records: %w", err)
	}
	return nil
}

// groupWrites returns the writes of change as the last group, which must be atomic, after one group for each part of a large record.
func (t *Term) groupWrites(change *statepb.Change) (groups [][]clientv3.Op, err error) {
	encoded, err := encodeChange(change)
	if err != nil {
		return nil, err
	}
	var last []clientv3.Op
	for _, write := range encoded {
		writes, parts := []clientv3.Op{write}, []clientv3.Op(nil)
		if bytes.HasPrefix(write.KeyBytes(), []byte(jobPrefix)) {
			if writes, parts, err = t.splitJobWrite(write); err != nil {
				return nil, err
			}
		}
		last, groups = append(last, writes...), slices.AppendSeq(groups, slices.Chunk(parts, 1))
	}
	return append(groups, last), nil
}

// transaction collects writes. etcd refuses two writes of one key, so the later replaces the earlier.
type transaction struct {
	writes    []clientv3.Op
	byteCount int
}

func countBytes(writes ...clientv3.Op) int {
	count := 0
	for _, write := range writes {
		count += len(write.KeyBytes()) + len(write.ValueBytes())
	}
	return count
}

func (x *transaction) hasRoom(writes []clientv3.Op) bool {
	// A part has its own transaction, because etcd refuses one that also deletes a range with its key.
	return len(x.writes) == 0 || !isPartWrite(x.writes[0]) && !slices.ContainsFunc(writes, isPartWrite) &&
		len(x.writes)+len(writes) <= maxTransactionOperations && x.byteCount+countBytes(writes...) <= maxTransactionBytes
}

func (x *transaction) add(writes []clientv3.Op) {
	for _, write := range writes {
		x.writes = slices.DeleteFunc(x.writes, func(earlier clientv3.Op) bool { return bytes.Equal(write.KeyBytes(), earlier.KeyBytes()) })
		x.writes = append(x.writes, write)
	}
	x.byteCount = countBytes(x.writes...)
}
