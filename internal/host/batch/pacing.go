package batch

import "net"

// admitIO charges the running program with I/O that the agent performs for it, and waits as long as a
// throttle requires.
func (j *job) admitIO(byteCount int) {
	if group := j.group.Load(); group != nil {
		group.AdmitIO(j.directoryCtx, byteCount)
	}
}

// pacedConn is the server's end of the job directory's connection. It carries what the program reads.
type pacedConn struct {
	net.Conn
	job *job
}

func (c pacedConn) Write(data []byte) (int, error) {
	c.job.admitIO(len(data))
	return c.Conn.Write(data)
}
