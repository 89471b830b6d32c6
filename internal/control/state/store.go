// Package state keeps the managers' records in etcd, embedded or external, and elects the manager
// that may write them.
//
// Invariants:
//   - A term begins with a write of the leader key. Every later read and write of the term is a
//     transaction on that key's revision, so nothing from an earlier term takes effect afterwards.
//   - Each statepb.Change is atomic, and what is stored is always a prefix of a term's changes.
//
// Keys, below /gang/:
//
//	leader              the name of the leading manager
//	lineage             random, fixed by the first term, and not part of a backup
//	managers            gangpb.ManagerSet, once a manager has been added or removed; not part of a backup
//	outdated            why the records are known to come from old disks; not part of a backup
//	write-count         empty: only its version counts, and only in an external etcd
//	records/version     formatVersion, in decimal
//	records/cleanups/ID gangpb.Job: a host must still delete the files that the removed job has kept
//	records/cluster     the cluster's ID
//	records/hosts/NAME  statepb.HostRecord
//	records/jobs/ID     statepb.JobRecord
//	records/removals/ID empty: the job was removed
//	records/restore-pending "true" from a restore until it is finished
//	records/restore-time when the records were imported from a backup
//	records/revocations/HOLDER gangpb.Revocation
//	records/tokens/HASH statepb.JoinToken
//	records/events/SEQ  gangpb.Event, with SEQ in 16 hexadecimal digits
package state

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/witness"
)

// ErrNotLeader means that the term has ended.
var ErrNotLeader = errors.New("this manager is not the leader")

// Config describes one manager's access to etcd.
type Config struct {
	Name string
	// Directory holds the embedded member's data.
	Directory string
	// Credentials have the manager role, and CredentialsDirectory holds their files.
	Credentials          *pki.Credentials
	CredentialsDirectory string
	// PeerListenAddress defaults to this manager's entry in Peers.
	PeerListenAddress string
	// Peers maps each manager's name, this one's included, to its peer address. It is empty for a
	// single manager. A stored gangpb.ManagerSet replaces it.
	Peers map[string]string
	// ClientAddress is where clients reach this manager. An empty host means that of its peer address.
	ClientAddress string
	// Endpoints selects an external etcd.
	Endpoints []string
	// Witness judges the embedded member's disk, or the records of an external etcd.
	Witness *witness.Manager
	Logger  *slog.Logger
}

// backend is an embedded or an external etcd.
type backend interface {
	getClient() *clientv3.Client
	// awaitLeadership returns when this manager should lead. It calls resign, perhaps later, when the
	// manager should stop, and gives up the leadership when ctx ends. A wrong answer is not unsafe.
	awaitLeadership(ctx context.Context, resign func()) error
	transferLeadership() error
	close()
}

// Store is one manager's connection to etcd.
type Store struct {
	config  Config
	backend backend
}

// Open returns once etcd has a quorum that includes this manager, or ctx ends.
func Open(ctx context.Context, config Config) (*Store, error) {
	open := openEmbedded
	if len(config.Endpoints) > 0 {
		open = openExternal
	}
	backend, err := open(ctx, config)
	if err != nil {
		return nil, err
	}
	return &Store{config: config, backend: backend}, nil
}

// Close stops the embedded member, which first hands its leadership to another.
func (s *Store) Close() {
	s.backend.close()
}

// TransferLeadership has another manager win the next campaign, if one can. It follows Term.Resign.
func (s *Store) TransferLeadership() error {
	return s.backend.transferLeadership()
}

// Campaign returns when this manager is the leader. The term lasts at most as long as ctx. An error
// that wraps ErrStopped is final; after any other, the caller may campaign again.
func (s *Store) Campaign(ctx context.Context) (*Term, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	term := &Term{ctx: ctx, client: s.backend.getClient(), countsWrites: len(s.config.Endpoints) > 0, resign: func() { cancel(ErrNotLeader) }}
	err := s.backend.awaitLeadership(ctx, term.resign)
	if err == nil {
		err = term.begin(s.config.Name)
	}
	if err == nil && term.countsWrites {
		err = term.witnessWrites(s.config.Name, s.config.Witness, s.config.Logger)
	}
	if err != nil {
		term.Resign()
		return nil, fmt.Errorf("campaign as manager %s: %w", s.config.Name, err)
	}
	return term, nil
}
