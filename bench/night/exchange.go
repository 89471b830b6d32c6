package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strconv"
)

const (
	exchangePort = 12000
	managerPort  = 12001
	peerPort     = 12002
	agentPort    = 12003
	streamPort   = 12004
	rooflinePort = 12005
)

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// peerGroup connects node 0 with every other node. Its connections are idle during a host's failure,
// and have no keepalive, so that they outlast it.
type peerGroup struct {
	isControl bool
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

func joinPeers(ctx context.Context, o options) (peerGroup, error) {
	if o.nodeIndex == 0 {
		return acceptPeers(ctx, o.countNodes())
	}
	var conn net.Conn
	err := retryUntilSuccess(ctx, func() (err error) {
		conn, err = (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp4", joinAddress(o.controlAddress, exchangePort))
		return err
	})
	if err != nil {
		return peerGroup{}, err
	}
	link := newPeerLink(ctx, conn)
	return peerGroup{links: []peerLink{link}}, json.NewEncoder(link).Encode(o.nodeIndex)
}

func acceptPeers(ctx context.Context, nodeCount int) (peerGroup, error) {
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp4", joinAddress("", exchangePort))
	if err != nil {
		return peerGroup{}, err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	group := peerGroup{isControl: true, links: make([]peerLink, nodeCount-1)}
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

func (g peerGroup) getOwnAddress() string { return g.links[0].LocalAddr().(*net.TCPAddr).IP.String() }

// gatherValues returns the value of each node, once all have called it.
func gatherValues[T any](g peerGroup, value T) (values []T, err error) {
	if !g.isControl {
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

// broadcastValue returns the value of node 0, once all nodes have called it.
func broadcastValue[T any](g peerGroup, value T) (T, error) {
	values, err := gatherValues(g, value)
	if err != nil {
		return value, err
	}
	return values[0], nil
}

func (g peerGroup) waitForAll() error {
	_, err := gatherValues(g, struct{}{})
	return err
}
