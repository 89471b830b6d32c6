package state

import (
	"errors"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
	"github.com/gang-cluster/gang/internal/control/witness"
)

func openWitness(t *testing.T, config Config) *witness.Manager {
	diskWitness, err := witness.OpenManager(filepath.Join(config.Directory, "witness"), config.Name)
	check(t, err)
	return diskWitness
}

func TestOldDiskOfSingleManagerIsRecognizedAfterItsOwnWrites(t *testing.T) {
	config := newConfig(t)
	run := func() *Store {
		config.Witness = openWitness(t, config)
		store, err := Open(t.Context(), config)
		check(t, err)
		host := &statepb.HostRecord{Description: &gangpb.HostDescription{Name: "host"}}
		check(t, beginTerm(t, store).Commit([]*statepb.Change{{Host: host}}))
		check(t, store.backend.(*embedded).recordRevisions(t.Context()))
		return store
	}
	run().Close()
	record := config.Witness.GetRecord()
	remembered := &gangpb.DiskRevisions{Lineage: record.GetSeen().GetLineage(), ByManager: map[string]uint64{config.Name: record.GetOwnRevision() + 1}}

	defer run().Close()
	config.Witness.ObserveHost("host", remembered)
	if err := config.Witness.CheckDisk(); !errors.Is(err, witness.ErrOldDisk) {
		t.Errorf("CheckDisk returned %v, expected ErrOldDisk", err)
	}
}

type unreachableTransport struct{}

func (unreachableTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("unreachable")
}

func TestDiskThatKnowsNoHostsIsNotCurrentWithoutWitnesses(t *testing.T) {
	config := newConfig(t)
	openStore(t, config).Close()
	config.Peers = map[string]string{config.Name: "localhost:1", "second": "localhost:2", "third": "localhost:3"}
	config.Witness = openWitness(t, config)
	member := &embedded{config: config, peers: &peerService{config: config, client: &http.Client{Transport: unreachableTransport{}}}}
	if disk, err := member.judgeDisk(t.Context(), config.getKnownManagers()); err != nil || disk != diskUnconfirmed {
		t.Errorf("judgeDisk returned %q, %v; expected %q", disk, err, diskUnconfirmed)
	}
}
