package vnet

import (
	"context"
	"net"
	"net/netip"
	"os"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

// ResolverConfiguration is /etc/resolv.conf for a guest with outbound destinations. A move loses a query in progress, which is then repeated.
const ResolverConfiguration = "nameserver 127.0.0.1\noptions timeout:3 attempts:5\n"

const (
	resolverPort = 53
	// maxAnswerCount keeps a response within the 512 bytes of plain DNS.
	maxAnswerCount     = 12
	maxQueryBytes      = 1500
	maxParallelQueries = 32
	queryTimeout       = 15 * time.Second
)

// startResolver serves DNS in the guest's network namespace, unless it does already. After a failure, as when
// the guest has its own server, names do not resolve and the next call tries again.
func (o *Outbound) startResolver(createSocket func() (int, error)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.hasResolver || o.ctx.Err() != nil {
		return
	}
	descriptor, err := createSocket()
	if err != nil {
		return
	}
	file := os.NewFile(uintptr(descriptor), "resolver")
	defer file.Close()
	if unix.Bind(descriptor, convertToSockaddr(netip.AddrPortFrom(loopbackAddress, resolverPort))) != nil {
		return
	}
	conn, err := net.FilePacketConn(file)
	if o.hasResolver = err == nil; o.hasResolver {
		context.AfterFunc(o.ctx, func() { _ = conn.Close() })
		o.goroutines.Go(func() { o.serveQueries(conn) })
	}
}

func (o *Outbound) serveQueries(conn net.PacketConn) {
	permits := make(chan struct{}, maxParallelQueries)
	for o.ctx.Err() == nil {
		query := make([]byte, maxQueryBytes)
		length, client, err := conn.ReadFrom(query)
		if err != nil {
			return
		}
		permits <- struct{}{}
		o.goroutines.Go(func() {
			defer func() { <-permits }()
			if response, err := o.answerQuery(query[:length]); err == nil {
				_, _ = conn.WriteTo(response, client) // The client repeats its query.
			}
		})
	}
}

// answerQuery knows only the IPv4 addresses that the job may reach.
func (o *Outbound) answerQuery(query []byte) ([]byte, error) {
	var parser dnsmessage.Parser
	header, err := parser.Start(query)
	if err != nil {
		return nil, err
	}
	question, err := parser.Question()
	if err != nil {
		return nil, err
	}
	message := dnsmessage.Message{
		Header:    dnsmessage.Header{ID: header.ID, Response: true, RecursionDesired: header.RecursionDesired, RecursionAvailable: true},
		Questions: []dnsmessage.Question{question},
	}
	if question.Type != dnsmessage.TypeA {
		return message.Pack()
	}
	ctx, cancel := context.WithTimeout(o.ctx, queryTimeout)
	defer cancel()
	name := strings.ToValidUTF8(strings.TrimSuffix(question.Name.String(), "."), "?")
	response, err := o.config.CallGateway(ctx, &vnetpb.GatewayRequest{Kind: &vnetpb.GatewayRequest_Resolve{Resolve: name}})
	switch {
	case err != nil:
		return nil, err
	case response.Errno != 0:
		message.RCode = dnsmessage.RCodeServerFailure
	case len(response.Addresses) == 0:
		message.RCode = dnsmessage.RCodeNameError
	}
	for _, encoded := range response.Addresses[:min(len(response.Addresses), maxAnswerCount)] {
		if address := decodeAddress(encoded).Addr(); address.Is4() {
			message.Answers = append(message.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET}, Body: &dnsmessage.AResource{A: address.As4()},
			})
		}
	}
	return message.Pack()
}
