package gateway

import (
	"context"
	"net"
)

// connectLocally connects c to a new call of serve. The listener exists only meanwhile, and any other process that reaches it is turned away.
func (c *connection) connectLocally(serve func(context.Context, net.Conn)) error {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(c.ctx, func() { _ = listener.Close() })()
	if err := c.dial(listener.Addr().(*net.TCPAddr).AddrPort()); err != nil {
		return err
	}
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return err
		}
		if accepted.RemoteAddr().String() == c.socket.LocalAddr().String() {
			go serve(c.ctx, accepted)
			return nil
		}
		_ = accepted.Close()
	}
}
