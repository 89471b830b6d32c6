package fault

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/base/liveness"
)

// grayFaultDuration exceeds the 10 s in which such a fault should be named.
const grayFaultDuration = 12 * time.Second

// grayFaultKinds leave the host alive. Each ends by itself, and the host must then return without a command.
// A fault lasts until then, because the quarantine may restart the jobs on that host.
var grayFaultKinds = []faultKind{
	{"lossy link", 1, false, (*injection).losePackets},
	{"slow link", 1, false, (*injection).slowLink},
	{"hung disk", 1, false, (*injection).hangDisk},
}

// TestCampaignWithDefaults has the wait for a silent host, which the other rounds turn off, and also prints only committed lines.
// Its faults are those to which the wait applies, and the gray ones.
func TestCampaignWithDefaults(t *testing.T) {
	gangPath := getGangPath(t)
	t.Parallel()
	c := startClusterWithWait(t, gangPath, *seedFlag, CampaignShapes, liveness.DefaultEvictionTimeout)
	c.workload.HoldsOutput = true
	pattern := regexp.MustCompile(recoveryKindPattern)
	c.faultKinds = append(slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return !pattern.MatchString(kind.name) }), grayFaultKinds...)
	report := c.runRound(*seedFlag, len(c.faultKinds))
	requireNoViolations(t, report)
	t.Logf("\n%v", report)
}

func (i *injection) losePackets() {
	victim := i.pickVictim()
	defer i.waitForRecovery()
	defer i.dropPackets(formatPartition([]*node{victim}, excludeNodes(i.listNodes(), victim), "numgen random mod 100 < 5"))()
	time.Sleep(grayFaultDuration)
}

func (i *injection) slowLink() {
	victim := i.pickVictim()
	defer i.waitForRecovery()
	victim.runInside("tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", fmt.Sprintf("%dmbit", 5+i.random.IntN(20)), "burst", "32kb", "latency", "100ms")
	defer victim.runInside("tc", "qdisc", "delete", "dev", "eth0", "root")
	time.Sleep(grayFaultDuration)
}

func (i *injection) hangDisk() {
	victim := i.pickVictim()
	defer i.waitForRecovery()
	requireSuccess(i.t, victim.controlDisk(ioctlFreeze, 0))
	time.Sleep(grayFaultDuration)
	requireSuccess(i.t, victim.controlDisk(ioctlThaw, 0))
}
