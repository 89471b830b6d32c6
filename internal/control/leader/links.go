package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// The leader cannot see a partition between two hosts, so it learns of one from the job that it broke.
// Until its next commit, that job uses no broken link: neither for its ranks nor for a second copy.

const (
	maxBrokenLinkCount = 16
	linkProbeInterval  = 250 * time.Millisecond
)

// newLink returns the link on which reporter cannot reach peer.
func (j *job) newLink(reporter, peer string) *statepb.Link {
	// Leaving the coordinator's host would move the job directory, so the other end goes first.
	if peer == j.GetCoordinator() {
		return &statepb.Link{Hosts: []string{reporter, peer}}
	}
	return &statepb.Link{Hosts: []string{peer, reporter}}
}

// recordBrokenLinks adds the links from reporter to each of peers to the job's. The caller saves it.
func recordBrokenLinks(j *job, reporter string, peers []string) {
	var links []*statepb.Link
	for _, peer := range peers {
		links = append(links, j.newLink(reporter, peer))
	}
	j.addBrokenLinks(links)
}

func (j *job) addBrokenLinks(links []*statepb.Link) {
	links = append(links, j.record.GetBrokenLinks()...)
	j.record.BrokenLinks = links[:min(len(links), maxBrokenLinkCount)]
	j.record.LinkFailureCount++
}

// dropExplainedLinks forgets the job's broken links that have a failed end, which must not count again
// when that host returns. The caller saves the job.
func (c *Core) dropExplainedLinks(j *job) {
	if links := c.listBrokenLinks(j); len(links) < len(j.record.GetBrokenLinks()) {
		j.record.BrokenLinks, j.record.LinkFailureCount = links, 0
	}
}

// listBrokenLinks omits the links that the failure of one end explains.
func (c *Core) listBrokenLinks(j *job) []*statepb.Link {
	return slices.DeleteFunc(slices.Clone(j.record.GetBrokenLinks()), func(link *statepb.Link) bool {
		return !c.isHostLive(link.GetHosts()[0]) || !c.isHostLive(link.GetHosts()[1])
	})
}

// listSuspects returns the hosts that the job should do without, the likeliest culprit first.
func (c *Core) listSuspects(j *job) []string {
	return mergeNames(rankLinkEnds(c.listBrokenLinks(j)), j.record.GetSuspectHosts())
}

// rankLinkEnds returns the likeliest culprits first. Either end of a broken link may be cut off from further
// hosts, unless one is known to be.
func rankLinkEnds(links []*statepb.Link) []string {
	var ends, suspects []string
	for _, link := range links {
		ends = append(ends, link.GetHosts()...)
	}
	linkCounts := countNames(ends)
	isShared := func(name string) bool { return linkCounts[name] > 1 }
	for _, link := range links {
		for _, name := range link.GetHosts() {
			if isShared(name) || !slices.ContainsFunc(link.GetHosts(), isShared) {
				suspects = append(suspects, name)
			}
		}
	}
	slices.SortStableFunc(suspects, func(a, b string) int { return cmp.Compare(linkCounts[b], linkCounts[a]) })
	return suspects
}

// mergeNames returns the names in order, without repeats.
func mergeNames(nameLists ...[]string) (merged []string) {
	for _, name := range slices.Concat(nameLists...) {
		if !slices.Contains(merged, name) {
			merged = append(merged, name)
		}
	}
	return merged
}

// listUnreachablePeers returns the other ends of the job's broken links from the host with this name.
func (j *job) listUnreachablePeers(name string) (peers []string) {
	for _, link := range j.record.GetBrokenLinks() {
		if index := slices.Index(link.GetHosts(), name); index >= 0 {
			peers = append(peers, link.GetHosts()[1-index])
		}
	}
	return peers
}

// checkLinks returns an error if hosts has both ends of a broken link, and probes that link, so that
// the job restarts as soon as other slots are free or the link works again.
func (c *Core) checkLinks(j *job, hosts []string) error {
	link := findUsedLink(c.listBrokenLinks(j), hosts)
	if link == nil {
		return nil
	}
	c.probeLink(j, link)
	return newLinkError(link)
}

// findUsedLink returns the first of links that has both ends in hosts, or nil.
func findUsedLink(links []*statepb.Link, hosts []string) *statepb.Link {
	for _, link := range links {
		if slices.Contains(hosts, link.GetHosts()[0]) && slices.Contains(hosts, link.GetHosts()[1]) {
			return link
		}
	}
	return nil
}

func newLinkError(link *statepb.Link) error {
	return fmt.Errorf("waiting for slots that avoid host %s or %s, which cannot reach each other", link.GetHosts()[0], link.GetHosts()[1])
}

func (c *Core) probeLink(j *job, link *statepb.Link) {
	if j.probeCall != 0 || !c.hasReached(j.probeAt) {
		return
	}
	prober, target := c.hostsByName[link.GetHosts()[1]], c.hostsByName[link.GetHosts()[0]]
	request := &gangpb.ProbeHostRequest{Address: target.getAddress()}
	j.probeCall = c.startCall(prober, request, c.detector.timeouts.Ping, func(result CallResult) {
		j.probeCall, j.probeAt = 0, c.uptime+linkProbeInterval
		if index := slices.Index(j.record.GetBrokenLinks(), link); result.Err == nil && index >= 0 && j.GetState() == stateRecovering {
			j.record.BrokenLinks = slices.Delete(j.record.BrokenLinks, index, index+1)
			j.probeAt = c.uptime
			c.saveJob(j)
		}
		c.requestReconcile()
	})
}
