package vnet

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gang-cluster/gang/internal/protocol/vnetpb"
)

type optionKey struct{ level, name int32 }

// optionRule describes one option that a guest may set on a listener or a stream.
type optionRule struct {
	defaultValue []byte
	// isApplied marks options that change the results of reads and writes. All others are only
	// recorded: the agent owns buffers, timers and latency.
	isApplied bool
}

var (
	receiveTimeoutKey = optionKey{unix.SOL_SOCKET, unix.SO_RCVTIMEO}
	lingerKey         = optionKey{unix.SOL_SOCKET, unix.SO_LINGER}
)

var optionRules = map[optionKey]optionRule{
	receiveTimeoutKey:                               {make([]byte, 16), true},
	{unix.SOL_SOCKET, unix.SO_SNDTIMEO}:             {make([]byte, 16), true},
	{unix.SOL_SOCKET, unix.SO_RCVLOWAT}:             {encodeInt(1), true},
	lingerKey:                                       {make([]byte, unix.SizeofLinger), true},
	{unix.SOL_SOCKET, unix.SO_SNDBUF}:               {defaultValue: encodeInt(16384)},
	{unix.SOL_SOCKET, unix.SO_RCVBUF}:               {defaultValue: encodeInt(131072)},
	{unix.SOL_SOCKET, unix.SO_REUSEADDR}:            {defaultValue: encodeInt(0)},
	{unix.SOL_SOCKET, unix.SO_REUSEPORT}:            {defaultValue: encodeInt(0)},
	{unix.SOL_SOCKET, unix.SO_KEEPALIVE}:            {defaultValue: encodeInt(0)},
	{unix.SOL_SOCKET, unix.SO_BROADCAST}:            {defaultValue: encodeInt(0)},
	{unix.SOL_SOCKET, unix.SO_PRIORITY}:             {defaultValue: encodeInt(0)},
	{unix.IPPROTO_IP, unix.IP_TOS}:                  {defaultValue: encodeInt(0)},
	{unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT}: {defaultValue: encodeInt(0)},
	{unix.IPPROTO_IPV6, unix.IPV6_V6ONLY}:           {defaultValue: encodeInt(0)},
	{unix.IPPROTO_TCP, unix.TCP_NODELAY}:            {defaultValue: encodeInt(0)},
	{unix.IPPROTO_TCP, unix.TCP_CORK}:               {defaultValue: encodeInt(0)},
	{unix.IPPROTO_TCP, unix.TCP_QUICKACK}:           {defaultValue: encodeInt(1)},
	{unix.IPPROTO_TCP, unix.TCP_MAXSEG}:             {defaultValue: encodeInt(536)},
	{unix.IPPROTO_TCP, unix.TCP_SYNCNT}:             {defaultValue: encodeInt(6)},
	{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE}:           {defaultValue: encodeInt(7200)},
	{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL}:          {defaultValue: encodeInt(75)},
	{unix.IPPROTO_TCP, unix.TCP_KEEPCNT}:            {defaultValue: encodeInt(9)},
	{unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT}:       {defaultValue: encodeInt(0)},
	{unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT}:       {defaultValue: encodeInt(0)},
	{unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT}:      {defaultValue: encodeInt(0)},
}

// udpOptionKeys are the options of type int that are saved for a UDP socket, besides optionRules.
var udpOptionKeys = []optionKey{
	{unix.SOL_SOCKET, unix.SO_TIMESTAMP}, {unix.SOL_SOCKET, unix.SO_TIMESTAMPNS}, {unix.SOL_SOCKET, unix.SO_DONTROUTE},
	{unix.IPPROTO_IP, unix.IP_TTL}, {unix.IPPROTO_IP, unix.IP_PKTINFO}, {unix.IPPROTO_IP, unix.IP_RECVERR}, {unix.IPPROTO_IP, unix.IP_RECVTTL},
	{unix.IPPROTO_IP, unix.IP_RECVTOS}, {unix.IPPROTO_IP, unix.IP_MTU_DISCOVER},
	{unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS}, {unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO}, {unix.IPPROTO_IPV6, unix.IPV6_RECVERR},
}

func isSavedOnUDPSocket(key optionKey) bool {
	_, hasRule := optionRules[key]
	return hasRule || slices.Contains(udpOptionKeys, key)
}

// readUDPOptions is readOptions for a UDP socket.
func readUDPOptions(descriptor int) optionSet {
	options := readOptions(descriptor)
	for _, key := range udpOptionKeys {
		// Clearing one of the timestamp options would clear the other.
		if value, err := getRawOption(descriptor, key, 4); err == nil && (key.name == unix.IP_MTU_DISCOVER || !bytes.Equal(value, encodeInt(0))) {
			options[key] = value
		}
	}
	return options
}

// isBufferSize reports whether getsockopt returns twice the value that was set.
func (k optionKey) isBufferSize() bool {
	return k.level == unix.SOL_SOCKET && (k.name == unix.SO_SNDBUF || k.name == unix.SO_RCVBUF)
}

// optionSet holds the options that differ from their defaults, as getsockopt returns them. It is
// replaced, never modified, so streams can share one.
type optionSet map[optionKey][]byte

// readOptions returns the options of a socket that the guest configured natively.
func readOptions(descriptor int) optionSet {
	options := optionSet{}
	for key, rule := range optionRules {
		if value, err := getRawOption(descriptor, key, len(rule.defaultValue)); err == nil && !bytes.Equal(value, rule.defaultValue) {
			options[key] = value
		}
	}
	return options
}

// applyOption sets an option with isApplied on a stream. Only a linger time of 0, which makes close reset the connection,
// changes what the peer reads. Any other would block whoever closes the socket last, which may be the agent.
func applyOption(descriptor int, key optionKey, value []byte) error {
	var linger unix.Linger
	if _, err := binary.Decode(value, binary.NativeEndian, &linger); key == lingerKey && err == nil && linger.Linger != 0 {
		value = optionRules[lingerKey].defaultValue
	}
	return setRawOption(descriptor, key, value)
}

func (o optionSet) applyToStream(descriptor int) error {
	for key, value := range o {
		if optionRules[key].isApplied {
			if err := applyOption(descriptor, key, value); err != nil {
				return fmt.Errorf("set socket option %d of level %d: %w", key.name, key.level, err)
			}
		}
	}
	return nil
}

func (o optionSet) applyToNativeSocket(descriptor int) error {
	for key, value := range o {
		if key.isBufferSize() {
			value = encodeInt(int(binary.NativeEndian.Uint32(value) / 2))
		}
		if err := setRawOption(descriptor, key, value); err != nil {
			return fmt.Errorf("set socket option %d of level %d: %w", key.name, key.level, err)
		}
	}
	return nil
}

func (o optionSet) getReceiveTimeout() time.Duration {
	var timeout unix.Timeval
	_, _ = binary.Decode(o[receiveTimeoutKey], binary.NativeEndian, &timeout) // Unset means none.
	return time.Duration(timeout.Nano())
}

func (o optionSet) encode() []*vnetpb.Option {
	var options []*vnetpb.Option
	for key, value := range o {
		options = append(options, &vnetpb.Option{Level: key.level, Name: key.name, Value: value})
	}
	slices.SortFunc(options, func(a, b *vnetpb.Option) int {
		return cmp.Or(cmp.Compare(a.Level, b.Level), cmp.Compare(a.Name, b.Name))
	})
	return options
}

func decodeOptions(saved []*vnetpb.Option) optionSet {
	options := optionSet{}
	for _, option := range saved {
		key := optionKey{option.Level, option.Name}
		if rule, isKnown := optionRules[key]; isKnown && len(option.Value) == len(rule.defaultValue) || slices.Contains(udpOptionKeys, key) {
			options[key] = option.Value
		}
	}
	return options
}

func (c socketCall) getOptionKey() optionKey {
	return optionKey{int32(c.arguments[1]), int32(c.arguments[2])}
}

func (e *Endpoint) setOption(call socketCall, options *optionSet) error {
	key := call.getOptionKey()
	rule, isKnown := optionRules[key]
	if !isKnown {
		return unix.ENOPROTOOPT
	}
	if call.getIntArgument(4) < len(rule.defaultValue) {
		return unix.EINVAL
	}
	value, err := call.readMemory(call.arguments[3], len(rule.defaultValue))
	if err != nil {
		return err
	}
	if rule.isApplied {
		if err := applyOption(call.descriptor, key, value); err != nil {
			return err
		}
	}
	if key.isBufferSize() {
		value = encodeInt(2 * int(min(binary.NativeEndian.Uint32(value), forcedBufferBytes/2)))
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	updated := optionSet{}
	maps.Copy(updated, *options)
	updated[key], *options = value, updated
	return nil
}

func (e *Endpoint) getOption(call socketCall, options *optionSet, isListener bool) error {
	capacity, err := call.readCapacity(4)
	if err != nil {
		return err
	}
	key := call.getOptionKey()
	e.mu.Lock()
	value := (*options)[key]
	e.mu.Unlock()
	if value == nil {
		if value, err = getUnsetOption(call.descriptor, key, isListener); err != nil {
			return err
		}
	}
	value = value[:min(capacity, len(value))]
	return call.writeResult(3, value, len(value))
}

// getUnsetOption answers as a TCP socket would, whatever socket descriptor is.
func getUnsetOption(descriptor int, key optionKey, isListener bool) ([]byte, error) {
	if rule, isKnown := optionRules[key]; isKnown {
		return rule.defaultValue, nil
	}
	state, acceptsConnections := byte(unix.BPF_TCP_ESTABLISHED), 0
	if isListener {
		state, acceptsConnections = unix.BPF_TCP_LISTEN, 1
	}
	switch key {
	case optionKey{unix.SOL_SOCKET, unix.SO_ERROR}, optionKey{unix.SOL_SOCKET, unix.SO_TYPE}:
		return getRawOption(descriptor, key, 4)
	case optionKey{unix.SOL_SOCKET, unix.SO_DOMAIN}:
		return encodeInt(unix.AF_INET), nil
	case optionKey{unix.SOL_SOCKET, unix.SO_PROTOCOL}:
		return encodeInt(unix.IPPROTO_TCP), nil
	case optionKey{unix.SOL_SOCKET, unix.SO_ACCEPTCONN}:
		return encodeInt(acceptsConnections), nil
	case optionKey{unix.IPPROTO_TCP, unix.TCP_INFO}:
		return append([]byte{state}, make([]byte, unix.SizeofTCPInfo-1)...), nil
	}
	return nil, unix.ENOPROTOOPT
}
