// Package nodes runs a benchmark as one instance on each of several machines. Node 0 has the manager and the
// clients, and the others are hosts. The instances exchange only addresses, times and results.
package nodes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"
)

const (
	exchangePort = 12000
	managerPort  = 12001
	peerPort     = 12002
	agentPort    = 12003
	streamPort   = 12004
	// RooflinePort is free for measuring the links.
	RooflinePort = 12005
)

// JoinAddress returns host:port.
func JoinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// Group connects node 0 with every other node. Its connections are idle during a host's failure,
// and have no keepalive, so that they outlast it.
type Group struct {
	// Index is this node's, and Addresses is by index.
	Index     int
	Addresses []string
	// links holds the link to node 0, or on node 0 those to nodes 1 and up.
	links []peerLink
}

type peerLink struct {
	net.Conn
	decoder *json.Decoder
}

func newPeerLink(ctx context.Context, conn net.Conn) peerLink {
	context.AfterFunc(ctx, func() { conn.Close() })
	return peerLink{conn, json.NewDecoder(conn)}
}

func (l peerLink) send(message json.RawMessage) error { return json.NewEncoder(l).Encode(message) }

// GetHostName returns the name of a node's agent.
func GetHostName(nodeIndex int) string { return fmt.Sprintf("host-%02d", nodeIndex) }

// Join returns once nodeCount nodes have called it. controlAddress is the name or address of node 0.
func Join(ctx context.Context, controlAddress string, nodeIndex, nodeCount int) (Group, error) {
	group, err := connectPeers(ctx, controlAddress, nodeIndex, nodeCount)
	if err == nil {
		group.Addresses, err = GatherValues(group, group.links[0].LocalAddr().(*net.TCPAddr).IP.String())
	}
	return group, err
}

func connectPeers(ctx context.Context, controlAddress string, nodeIndex, nodeCount int) (Group, error) {
	if nodeIndex == 0 {
		return acceptPeers(ctx, nodeCount)
	}
	var conn net.Conn
	err := retryUntilSuccess(ctx, func() (err error) {
		conn, err = (&net.Dialer{KeepAlive: -1, Timeout: 5 * time.Second}).DialContext(ctx, "tcp4", JoinAddress(controlAddress, exchangePort))
		return err
	})
	if err != nil {
		return Group{}, err
	}
	link := newPeerLink(ctx, conn)
	return Group{Index: nodeIndex, links: []peerLink{link}}, json.NewEncoder(link).Encode(nodeIndex)
}

func acceptPeers(ctx context.Context, nodeCount int) (Group, error) {
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp4", JoinAddress("", exchangePort))
	if err != nil {
		return Group{}, err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	group := Group{links: make([]peerLink, nodeCount-1)}
	for range group.links {
		conn, err := listener.Accept()
		if err != nil {
			return group, err
		}
		link, nodeIndex := newPeerLink(ctx, conn), 0
		if err := link.decoder.Decode(&nodeIndex); err != nil || nodeIndex < 1 || nodeIndex >= nodeCount || group.links[nodeIndex-1].Conn != nil {
			return group, errors.Join(fmt.Errorf("%s has --node %d, expected a unique index from 1 to %d", conn.RemoteAddr(), nodeIndex, nodeCount-1), err)
		}
		group.links[nodeIndex-1] = link
	}
	return group, nil
}

// GatherValues returns the value of each node, once all have called it.
func GatherValues[T any](g Group, value T) (values []T, err error) {
	if g.Index != 0 {
		if err := json.NewEncoder(g.links[0]).Encode(value); err != nil {
			return nil, err
		}
		if err := g.links[0].decoder.Decode(&values); err != nil {
			return nil, fmt.Errorf("node 0 has ended: %w", err)
		}
		return values, nil
	}
	values = append(make([]T, 0, 1+len(g.links)), value)[:1+len(g.links)]
	for index, link := range g.links {
		if err := link.decoder.Decode(&values[1+index]); err != nil {
			return nil, fmt.Errorf("node %d has ended: %w", 1+index, err)
		}
	}
	message, err := json.Marshal(values)
	for _, link := range g.links {
		err = errors.Join(err, link.send(message))
	}
	return values, err
}

// BroadcastValue returns the value of node 0, once all nodes have called it.
func BroadcastValue[T any](g Group, value T) (T, error) {
	values, err := GatherValues(g, value)
	if err != nil {
		return value, err
	}
	return values[0], nil
}

// WaitForAll returns once all nodes have called it.
func (g Group) WaitForAll() error {
	_, err := GatherValues(g, struct{}{})
	return err
}
