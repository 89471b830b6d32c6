package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
)

// The managers are those of Config.Peers until one is added or removed. From then on they are the gangpb.ManagerSet in etcd,
// which every witness copies, so that a manager knows them before its member runs. etcd's own list of members cannot serve,
// because it lacks a manager whose disk is being replaced.

// getKnownManagers returns the newest set that this manager's witness has seen.
func (c Config) getKnownManagers() *gangpb.ManagerSet {
	if set := c.Witness.GetManagerSet(); set != nil {
		return set
	}
	return c.buildConfiguredManagers()
}

// buildConfiguredManagers returns a set with version 0. A single manager may lack a peer address.
func (c Config) buildConfiguredManagers() *gangpb.ManagerSet {
	if len(c.Peers) == 0 {
		return &gangpb.ManagerSet{Managers: []*gangpb.Manager{{Name: c.Name}}}
	}
	set := &gangpb.ManagerSet{}
	for _, name := range slices.Sorted(maps.Keys(c.Peers)) {
		set.Managers = append(set.Managers, &gangpb.Manager{Name: name, PeerAddress: c.Peers[name]})
	}
	return set
}

// listOtherVoters returns the peer addresses of the voters in set, except this manager's.
func (c Config) listOtherVoters(set *gangpb.ManagerSet) (addresses []string) {
	for _, voter := range set.ListVoters() {
		if voter.GetName() != c.Name {
			addresses = append(addresses, voter.GetPeerAddress())
		}
	}
	return addresses
}

func mapPeerAddresses(set *gangpb.ManagerSet) map[string]string {
	addresses := map[string]string{}
	for _, manager := range set.GetManagers() {
		addresses[manager.GetName()] = manager.GetPeerAddress()
	}
	return addresses
}

func decodeManagerSet(value []byte) (*gangpb.ManagerSet, error) {
	set := &gangpb.ManagerSet{}
	value, err := verifyChecksum(value)
	if err == nil {
		err = proto.Unmarshal(value, set)
	}
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", managersKey, err)
	}
	return set, nil
}

// loadManagerSet returns the current set by a linearizable read, and the revision of its key.
func loadManagerSet(ctx context.Context, client *clientv3.Client, config Config) (set *gangpb.ManagerSet, revision int64, err error) {
	response, err := client.Get(ctx, managersKey)
	if err != nil {
		return nil, 0, fmt.Errorf("read the managers: %w", err)
	}
	if len(response.Kvs) == 0 {
		return config.buildConfiguredManagers(), 0, nil
	}
	set, err = decodeManagerSet(response.Kvs[0].Value)
	return set, response.Kvs[0].ModRevision, err
}

// updateManagerSet applies modify to the current set, again after each concurrent change, and reports whether that changed it.
func (e *embedded) updateManagerSet(ctx context.Context, modify func(*gangpb.ManagerSet) error) (isChanged bool, err error) {
	for {
		previous, revision, err := loadManagerSet(ctx, e.client, e.config)
		if err != nil {
			return false, err
		}
		set := proto.CloneOf(previous)
		if err := modify(set); err != nil || proto.Equal(set, previous) {
			return false, err
		}
		set.Version++
		value, err := proto.Marshal(set)
		if err != nil {
			return false, err
		}
		response, err := e.client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(managersKey), "=", revision)).
			Then(clientv3.OpPut(managersKey, string(addChecksum(value)))).Commit()
		if err != nil {
			return false, fmt.Errorf("store the managers: %w", err)
		}
		if response.Succeeded {
			return true, e.config.Witness.ObserveManagerSet(set)
		}
	}
}

// announceSelf gives the witness the member's copy of the set. Once the member votes, it stores there that this manager
// has joined, and its address for clients.
func (e *embedded) announceSelf(ctx context.Context, value []byte) error {
	complete := func(set *gangpb.ManagerSet) error {
		own := set.FindManager(e.config.Name)
		if own == nil || !isVoter(e.server) {
			return nil
		}
		host, port, err := net.SplitHostPort(e.config.ClientAddress)
		peerHost, _, _ := net.SplitHostPort(own.GetPeerAddress())
		own.IsJoining, own.Address = false, net.JoinHostPort(cmp.Or(host, peerHost), port)
		return err
	}
	set, err := decodeManagerSet(value)
	if err != nil {
		return err
	}
	completed := proto.CloneOf(set)
	if err := errors.Join(e.config.Witness.ObserveManagerSet(set), complete(completed)); err != nil || proto.Equal(completed, set) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, peerRequestTimeout)
	defer cancel()
	_, err = e.updateManagerSet(ctx, complete)
	return err
}
