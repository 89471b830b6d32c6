package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	interfaceName = "eth0"
	// peerName is the other end of eth0 if that is a veth. It has no address, so MPI libraries skip it.
	peerName     = "void0"
	vethInfoPeer = 1 // VETH_INFO_PEER
	maxRulePort  = 0xfffe
	// linkTimeout is generous, because all network namespaces of a machine share one lock.
	linkTimeout = 2 * time.Minute
)

var netmask = []byte{255, 255, 0, 0}

func configureNetwork(config *Config) error {
	if err := unix.Sethostname([]byte(config.Hostname)); err != nil {
		return fmt.Errorf("set hostname %q: %w", config.Hostname, err)
	}
	// A send with MSG_FASTOPEN would connect a socket without the agent's knowledge.
	if err := writeSysctl("net/ipv4/tcp_fastopen", "0"); err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("create socket for interface configuration: %w", err)
	}
	defer unix.Close(socket)
	if err := setLinkUp(socket, "lo"); err != nil || !config.Address.IsValid() {
		return err
	}
	// A link-local address would differ after a restore, and the virtual network does not route it.
	if err := writeSysctl("net/ipv6/conf/default/disable_ipv6", "1"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createInterface(socket); err != nil {
		return err
	}
	if err := setAddress(socket, config.Address); err != nil {
		return fmt.Errorf("set address %s on %s: %w", config.Address, interfaceName, err)
	}
	if err := setLinkUp(socket, interfaceName); err != nil {
		return err
	}
	if err := rejectOutgoingDatagrams(); err != nil {
		return err
	}
	return waitUntilRunning(socket)
}

// rejectOutgoingDatagrams makes UDP to another rank fail with ENETUNREACH, since eth0 would discard
// it. The kernel's rule for local addresses comes first. Only the agent can set a mark, which exempts a socket.
func rejectOutgoingDatagrams() error {
	header := []byte{0: unix.AF_INET, 7: unix.FR_ACT_UNREACHABLE, 11: 0} // struct fib_rule_hdr
	// A route query, with which Open MPI 5 tests reachability, counts as UDP from port 0.
	sourcePorts := binary.NativeEndian.AppendUint16(binary.NativeEndian.AppendUint16(nil, 1), maxRulePort)
	err := sendRouteRequest(unix.RTM_NEWRULE, unix.NLM_F_CREATE, slices.Concat(header, encodeAttribute(unix.FRA_SPORT_RANGE, sourcePorts),
		encodeAttribute(unix.FRA_IP_PROTO, []byte{unix.IPPROTO_UDP}), encodeAttribute(unix.FRA_FWMASK, []byte{0xff, 0xff, 0xff, 0xff})))
	if err != nil {
		return fmt.Errorf("add a routing rule for UDP (needs CONFIG_IP_MULTIPLE_TABLES): %w", err)
	}
	return nil
}

// createInterface creates eth0 as a dummy link or, if the kernel has none, as a veth.
func createInterface(socket int) error {
	if createLink("dummy", nil) == nil {
		return nil
	}
	if err := createLink("veth", encodeAttribute(vethInfoPeer, encodeLink(peerName))); err != nil {
		return fmt.Errorf("create %s as a dummy or veth link: %w", interfaceName, err)
	}
	return setLinkUp(socket, peerName)
}

func createLink(kind string, data []byte) error {
	info := slices.Concat(encodeAttribute(unix.IFLA_INFO_KIND, []byte(kind)), encodeAttribute(unix.IFLA_INFO_DATA, data))
	return requestLink(unix.RTM_NEWLINK, unix.NLM_F_CREATE|unix.NLM_F_EXCL, encodeAttribute(unix.IFLA_LINKINFO, info))
}

// requestLink sends a netlink request about eth0, and returns the error in the reply, if any.
func requestLink(messageType, flags uint16, attributes []byte) error {
	return sendRouteRequest(messageType, flags, slices.Concat(encodeLink(interfaceName), attributes))
}

func sendRouteRequest(messageType, flags uint16, payload []byte) error {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	message := slices.Concat(make([]byte, unix.SizeofNlMsghdr), payload)
	binary.NativeEndian.PutUint32(message, uint32(len(message)))
	binary.NativeEndian.PutUint16(message[4:], messageType)
	binary.NativeEndian.PutUint16(message[6:], unix.NLM_F_REQUEST|unix.NLM_F_ACK|flags)
	if _, err := unix.Write(socket, message); err != nil {
		return err
	}
	acknowledgment := make([]byte, unix.SizeofNlMsghdr+unix.SizeofNlMsgerr)
	if _, err := unix.Read(socket, acknowledgment); err != nil {
		return err
	}
	if binary.NativeEndian.Uint16(acknowledgment[4:]) != unix.NLMSG_ERROR {
		return nil
	}
	if code := int32(binary.NativeEndian.Uint32(acknowledgment[unix.SizeofNlMsghdr:])); code != 0 {
		return unix.Errno(-code)
	}
	return nil
}

// encodeLink describes a link with one queue each way; the default is one for each CPU.
func encodeLink(name string) []byte {
	one := binary.NativeEndian.AppendUint32(nil, 1)
	return slices.Concat(make([]byte, unix.SizeofIfInfomsg), encodeAttribute(unix.IFLA_IFNAME, append([]byte(name), 0)),
		encodeAttribute(unix.IFLA_NUM_TX_QUEUES, one), encodeAttribute(unix.IFLA_NUM_RX_QUEUES, one))
}

func encodeAttribute(kind uint16, value []byte) []byte {
	header := binary.NativeEndian.AppendUint16(nil, uint16(unix.SizeofRtAttr+len(value)))
	header = binary.NativeEndian.AppendUint16(header, kind)
	return slices.Concat(header, value, make([]byte, -len(value)&(unix.RTA_ALIGNTO-1)))
}

func setAddress(socket int, address netip.Addr) error {
	request, err := unix.NewIfreq(interfaceName)
	if err != nil {
		return err
	}
	if err := errors.Join(request.SetInet4Addr(address.AsSlice()), unix.IoctlIfreq(socket, unix.SIOCSIFADDR, request)); err != nil {
		return err
	}
	return errors.Join(request.SetInet4Addr(netmask), unix.IoctlIfreq(socket, unix.SIOCSIFNETMASK, request))
}

func setLinkUp(socket int, name string) error {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_MULTICAST | unix.IFF_NOARP)
	if err := unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request); err != nil {
		return fmt.Errorf("set link %s up: %w", name, err)
	}
	return nil
}

// waitUntilRunning waits for IFF_RUNNING, which UCX requires and the kernel sets asynchronously.
func waitUntilRunning(socket int) error {
	request, err := unix.NewIfreq(interfaceName)
	if err != nil {
		return err
	}
	// Since Linux 6.8, a query applies the pending change at once.
	if err := requestLink(unix.RTM_GETLINK, 0, nil); err != nil {
		return fmt.Errorf("query link %s: %w", interfaceName, err)
	}
	for start := time.Now(); time.Since(start) < linkTimeout; time.Sleep(time.Millisecond + time.Since(start)/8) {
		if err := unix.IoctlIfreq(socket, unix.SIOCGIFFLAGS, request); err != nil {
			return fmt.Errorf("get flags of %s: %w", interfaceName, err)
		}
		if request.Uint16()&unix.IFF_RUNNING != 0 {
			return nil
		}
	}
	return fmt.Errorf("link %s is not running after %s", interfaceName, linkTimeout)
}
