package worker

import (
	"context"
	"slices"
	"sync"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/liveness"
)

// volumeLinks is the state of the links over which ranks read the files of other hosts. Two hosts may
// share a file and no stream, so that nothing else watches their link.
type volumeLinks struct {
	mu sync.Mutex
	// hostNames is by control address.
	hostNames map[string]string
	// checkedHosts have a check in progress, and unreachableHosts are those of them that are silent.
	checkedHosts     []string
	unreachableHosts []string
}

func (l *volumeLinks) setAddresses(addresses map[string]*gangpb.HostAddress) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hostNames = map[string]string{}
	for name, address := range addresses {
		l.hostNames[address.GetControl()] = name
	}
}

// beginCheck returns the name of the host at address, or "" if that is unknown or is being checked.
func (l *volumeLinks) beginCheck(address string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	host := l.hostNames[address]
	if host == "" || slices.Contains(l.checkedHosts, host) {
		return ""
	}
	l.checkedHosts = append(l.checkedHosts, host)
	return host
}

func (l *volumeLinks) markUnreachable(host string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unreachableHosts = append(l.unreachableHosts, host)
}

func (l *volumeLinks) endCheck(host string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	isHost := func(other string) bool { return other == host }
	l.checkedHosts, l.unreachableHosts = slices.DeleteFunc(l.checkedHosts, isHost), slices.DeleteFunc(l.unreachableHosts, isHost)
}

func (l *volumeLinks) listUnreachableHosts() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.unreachableHosts)
}

// checkVolumeLink pings the host at address in the background until it answers. From the failure timeout
// until then, the host is unreachable.
func (j *job) checkVolumeLink(address string) {
	host := j.volumeLinks.beginCheck(address)
	if host == "" {
		return
	}
	go func() {
		defer j.volumeLinks.endCheck(host)
		ctx, recordAnswer := context.WithCancel(j.ctx)
		defer recordAnswer()
		go j.config.pingRepeatedly(ctx, address, recordAnswer)
		go j.config.watchStore(ctx, address, recordAnswer)
		if new(liveness.Watchdog).WaitForSilence(ctx, j.config.FailureTimeout.Get) {
			j.volumeLinks.markUnreachable(host)
			<-ctx.Done()
		}
	}()
}
