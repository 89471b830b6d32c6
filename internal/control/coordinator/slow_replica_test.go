package coordinator_test

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/coordinator"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// An image takes imageSeconds on a normal link.
const (
	imageBytes   = 1 << 30
	imageSeconds = 10
)

// linkScenario is a scenario whose saves advance at the rates of the hosts' links. Each rank's copy first goes to the host of
// the next rank, or to replica-of-HOST, and the leader has the spare hosts x, y and z.
type linkScenario struct {
	scenario
	t *testing.T
	// A host sends and receives that many times slower than normal. A negative factor stops its transfers after one second.
	sendFactors, receiveFactors map[string]float64
	// changeShares is the part of a writer's images that their first replica hosts lack. The default is all.
	changeShares map[string]float64
	spareHosts   []string
	// isPaced ends a host's sendFactors once it is told the target rate.
	isPaced        bool
	needsPresave   bool
	holdsLateSaves bool
	// omitsSamples leaves the progress out of every second report of host c, as a sampling that times out does.
	omitsSamples bool

	firstHosts, holders []string
	// missingBytes is by rank and replica host, and sentBytes by rank and sequence.
	missingBytes, sentBytes map[string]float64
	saveTime, commitTime    time.Time
	commitCount             int
}

func newLinkScenario(t *testing.T, arguments string) *linkScenario {
	s := &linkScenario{t: t, sendFactors: map[string]float64{}, receiveFactors: map[string]float64{}, spareHosts: []string{"x", "y", "z"}}
	s.runLine("run " + arguments)
	return s
}

func (s *linkScenario) runLine(line string) {
	command, arguments, err := datadriven.ParseLine(line)
	if err != nil {
		s.t.Fatal(err)
	}
	s.runCommand(s.t, &datadriven.TestData{Cmd: command, CmdArgs: arguments})
}

func (s *linkScenario) setSlowHost(host string, factor float64) {
	s.sendFactors[host], s.receiveFactors[host] = factor, factor
}

func (s *linkScenario) getMissingBytes(rank int) float64 {
	key := fmt.Sprint(rank, s.copies[rank].host)
	if _, exists := s.missingBytes[key]; !exists {
		if s.missingBytes[key] = imageBytes; s.copies[rank].host == s.firstHosts[rank] {
			s.missingBytes[key] *= cmp.Or(s.changeShares[s.hosts[rank]], 1)
		}
	}
	return s.missingBytes[key]
}

// listActiveRanks returns the ranks of writer whose copies are unfinished.
func (s *linkScenario) listActiveRanks(writer string) (ranks []int) {
	for rank, host := range s.hosts {
		if host == writer && !s.saveTime.IsZero() && s.getMissingBytes(rank) > 0 {
			ranks = append(ranks, rank)
		}
	}
	return ranks
}

func (s *linkScenario) advanceCopies(writer string) (copies []*workerpb.PendingCopy) {
	ranks := s.listActiveRanks(writer)
	for _, rank := range ranks {
		state := s.copies[rank]
		if s.isPaced && s.countLines(writer+" <- Redirect operation=0 of=2 replicas=map[] target=68MiB/s") > 0 {
			delete(s.sendFactors, writer)
		}
		factor := max(cmp.Or(s.sendFactors[writer], 1)*float64(len(ranks)), s.receiveFactors[state.host])
		byteCount := min(imageBytes/imageSeconds/factor*coordinator.TickInterval.Seconds(), s.getMissingBytes(rank))
		if s.receiveFactors[state.host] < 0 && s.now.Sub(s.saveTime) > time.Second {
			byteCount = 0
		}
		attempt := fmt.Sprint(rank, " ", state.sequence)
		s.missingBytes[fmt.Sprint(rank, state.host)] -= byteCount
		s.sentBytes[attempt] += byteCount
		state.transferredBytes += uint64(byteCount)
		copies = append(copies, &workerpb.PendingCopy{
			Index: uint32(rank), Sequence: state.sequence, SizeBytes: imageBytes, TransferredBytes: state.transferredBytes,
			SentBytes: uint64(s.sentBytes[attempt]), RemainingBytes: uint64(s.getMissingBytes(rank)),
		})
	}
	return copies
}

func (s *linkScenario) planReplacements(request *gangpb.PlanCheckpointRequest, plan *gangpb.CheckpointPlan) {
	plan.SlowHosts = s.listSlowHosts()
	for position, image := range request.Replacements {
		plan.Replacements[position] = image.FormerHost
		for _, host := range s.spareHosts {
			isUsed := slices.ContainsFunc(s.copies, func(state *scenarioCopy) bool { return state.host == host })
			if !isUsed && !slices.Contains(slices.Concat(image.ExcludedHosts, request.AvoidHosts, plan.Replacements[:position]), host) {
				plan.Replacements[position] = cmp.Or(plan.Replacements[position], host)
			}
		}
	}
}

// answerRequests leaves those of unfinished saves and of migrations pending.
func (s *linkScenario) answerRequests() {
	requests := s.pending
	s.pending = nil
	for _, request := range requests {
		name := getRequestName(request.Message)
		isSave := name == "Save" || name == "Presave"
		if isSave && s.saveTime.IsZero() {
			s.saveTime, s.firstHosts, s.missingBytes, s.sentBytes = s.now, s.listReplicas(), map[string]float64{}, map[string]float64{}
		}
		if isSave && len(s.listActiveRanks(request.Host)) > 0 || name == "ReserveMigration" {
			s.pending = append(s.pending, request)
			continue
		}
		answer := s.buildSuccess(request)
		switch message := request.Message.(type) {
		case *gangpb.PlanCheckpointRequest:
			if s.planReplacements(message, answer.(*gangpb.CheckpointPlan)); len(message.Replacements) == 0 {
				s.saveTime = time.Time{}
			}
		case *gangpb.CommitCheckpointRequest:
			s.commitTime, s.holders, s.saveTime = s.now, s.listReplicas(), time.Time{}
			s.commitCount++
		}
		s.apply(coordinator.Reply{RequestID: request.ID, Message: answer})
	}
}

func (s *linkScenario) listReplicas() (hosts []string) {
	for _, state := range s.copies {
		hosts = append(hosts, state.host)
	}
	return hosts
}

func (s *linkScenario) advanceTick() {
	s.now = s.now.Add(coordinator.TickInterval)
	for _, host := range slices.Compact(slices.Clone(s.hosts)) {
		isHeld := s.holdsLateSaves && !s.saveTime.IsZero() && s.now.Sub(s.saveTime) > 30*time.Second
		report := &workerpb.Report{PendingCopies: s.advanceCopies(host), MayOverflowStaging: s.needsPresave, Held: isHeld}
		for _, pending := range report.PendingCopies {
			report.TransferredBytes += pending.TransferredBytes
		}
		if s.omitsSamples && host == "c" && s.now.Sub(s.saveTime)/coordinator.TickInterval%2 == 1 {
			report.PendingCopies, report.TransferredBytes = nil, 0
		}
		s.apply(coordinator.HostReport{Host: host, Report: report})
	}
	s.apply(coordinator.Tick{})
	s.answerRequests()
}

// runUntil returns the seconds until isDone.
func (s *linkScenario) runUntil(isDone func() bool) float64 {
	s.t.Helper()
	startTime := s.now
	for !isDone() {
		if s.advanceTick(); s.now.Sub(startTime) > 20*time.Minute {
			s.t.Fatalf("the condition does not hold after 20 minutes:\n%s", strings.Join(s.lines, "\n"))
		}
	}
	return s.now.Sub(startTime).Seconds()
}

// runCut returns the seconds from a request to the next commit.
func (s *linkScenario) runCut() float64 {
	s.advanceTick()
	s.runLine("checkpoint")
	previousCount := s.commitCount
	return s.runUntil(func() bool { return s.commitCount > previousCount })
}

func (s *linkScenario) countLines(text string) int {
	return strings.Count(strings.Join(s.lines, "\n"), text)
}

// listSlowHosts returns those that the leader has been told of.
func (s *linkScenario) listSlowHosts() (hosts []string) {
	for _, match := range regexp.MustCompile(`slow=\[(.*)]`).FindAllStringSubmatch(strings.Join(s.lines, "\n"), -1) {
		hosts = append(hosts, strings.Fields(match[1])...)
	}
	return hosts
}

func TestSlowCopies(t *testing.T) {
	incremental := map[string]float64{"a": 0.4, "b": 0.4, "c": 0.4, "d": 0.4, "e": 0.4}
	for name, test := range map[string]struct {
		arguments string
		prepare   func(*linkScenario)
		// expectedHolders has a replica-of-HOST as HOST in upper case.
		expectedHolders, expectedSlowHosts string
		expectedRedirectionCount           int
		maxSeconds                         float64
	}{
		"a slow receiver is replaced long before the others finish": {
			"hosts=(a,b,c)", func(s *linkScenario) { s.setSlowHost("replica-of-c", 3) }, "A B x", "replica-of-c", 1, 17,
		},
		"reports without progress make no copy slow": {"hosts=(a,b,c)", func(s *linkScenario) { s.omitsSamples = true }, "A B C", "", 0, 11},
		"a receiver that is a little slower stays": {
			"hosts=(a,b,c)", func(s *linkScenario) { s.setSlowHost("replica-of-c", 1.8) }, "A B C", "", 0, 19,
		},
		"a writer that only its pacing slows keeps its replica host": {
			"hosts=(a,b,c)", func(s *linkScenario) { s.sendFactors["c"], s.isPaced = 5, true }, "A B C", "", 0, 13,
		},
		"a host that only has more to save keeps its replica host": {
			"hosts=(a,b,c)", func(s *linkScenario) { s.changeShares = map[string]float64{"a": 0.1, "b": 0.1} }, "A B C", "", 0, 11,
		},
		"a host with more ranks keeps its replica hosts": {"hosts=(a,b,c,c,c,c)", func(*linkScenario) {}, "A B C C C C", "", 0, 41},
		"the whole image is sent if that beats the changes": {
			"hosts=(a,b,c)", func(s *linkScenario) { s.changeShares, s.receiveFactors["replica-of-c"] = incremental, 8 }, "A B x", "replica-of-c", 1, 22,
		},
		"few changes stay on a slow path": {
			"hosts=(a,b,c)", func(s *linkScenario) {
				s.changeShares, s.receiveFactors["replica-of-c"] = map[string]float64{"a": 0.1, "b": 0.1, "c": 0.1}, 5
			}, "A B C", "", 0, 6,
		},
		"a slow writer returns to the host that has its base": {
			"hosts=(a,b,c)", func(s *linkScenario) { s.changeShares, s.sendFactors["c"] = incremental, 10 }, "A B C", "c", 2, 45,
		},
		"a writer that the leader knows to be slow gets no trial": {
			"hosts=(a,b,c)", func(s *linkScenario) { s.lines, s.sendFactors["c"] = []string{"slow=[c]"}, 10 }, "A B C", "c", 0, 101,
		},
		"a host that is slow in both directions loses only the copy that it receives": {
			"hosts=(a,b,c,d,e) ring", func(s *linkScenario) { s.setSlowHost("c", 5) }, "b x d e a", "c", 1, 51,
		},
		"a writer that receives fast tries a third host": {
			"hosts=(a,b,c,d,e) ring", func(s *linkScenario) { s.receiveFactors["c"], s.receiveFactors["x"] = 8, 7 }, "b y d e a", "c", 2, 21,
		},
		"only the slow image of a host with several is redirected": {
			"hosts=(a,b,c,c,d,e) ring", func(s *linkScenario) { s.receiveFactors["d"], s.changeShares = 20, map[string]float64{"c": 0.9} }, "b c c x e a", "d", 1, 23,
		},
		"a replica host whose disk hangs is replaced long before the step times out": {
			"hosts=(a,b,c)", func(s *linkScenario) { s.receiveFactors["replica-of-c"] = -1 }, "A B x", "replica-of-c", 1, 45,
		},
		"a new replica host that hangs is given up for the slow one": {
			"hosts=(a,b,c)", func(s *linkScenario) { s.receiveFactors["replica-of-c"], s.receiveFactors["x"] = 4, -1 }, "A B C", "", 2, 72,
		},
		"the save that follows a presave keeps the new replica host": {
			"hosts=(a,b,c)", func(s *linkScenario) { s.needsPresave, s.receiveFactors["replica-of-c"] = true, 5 }, "A B x", "replica-of-c", 1, 27,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLinkScenario(t, test.arguments)
			test.prepare(s)
			seconds := s.runCut()
			holders := slices.Clone(s.holders)
			for index, holder := range holders {
				if host, isFirst := strings.CutPrefix(holder, "replica-of-"); isFirst {
					holders[index] = strings.ToUpper(host)
				}
			}
			const format = "holders [%s], slow hosts [%s] and %d redirections"
			actual := fmt.Sprintf(format, strings.Join(holders, " "), strings.Join(s.listSlowHosts(), " "), s.countLines("checkpoint 1 sends"))
			if expected := fmt.Sprintf(format, test.expectedHolders, test.expectedSlowHosts, test.expectedRedirectionCount); actual != expected || seconds > test.maxSeconds {
				t.Errorf("%s after %.1f s, expected %s within %.0f s:\n%s", actual, seconds, expected, test.maxSeconds, strings.Join(s.lines, "\n"))
			}
		})
	}
}

func TestStallThatIsShorterThanAWholeImageRedirectsNothing(t *testing.T) {
	s := newLinkScenario(t, "hosts=(a,b,c,d,e) ring")
	s.changeShares = map[string]float64{"a": 0.4, "b": 0.4, "c": 0.4, "d": 0.4, "e": 0.4}
	s.setSlowHost("c", 25)
	s.runLine("checkpoint")
	endTime := s.now.Add(7 * time.Second)
	s.runUntil(func() bool { return s.now.After(endTime) })
	s.setSlowHost("c", 1)
	if s.runUntil(func() bool { return s.commitCount == 1 }); s.countLines("checkpoint 1 sends") > 0 || len(s.listSlowHosts()) > 0 {
		t.Errorf("expected no redirection and no slow host:\n%s", strings.Join(s.lines, "\n"))
	}
}

func TestHungCopyRequestsAnOptionalReplacementAfter30Seconds(t *testing.T) {
	s := newLinkScenario(t, "hosts=(a,b,c)")
	s.receiveFactors["replica-of-c"] = -1
	s.runLine("checkpoint")
	// The transfer stops after its first second, and rates are judged in windows of 3 s.
	stallSeconds := s.runUntil(func() bool { return s.countLines("replace=") > 0 }) - 1
	const expected = "leader <- PlanCheckpoint replace=(writer=c size=1024MiB excluded=[replica-of-c] optional=true)"
	if stallSeconds < 29 || stallSeconds > 34 || s.countLines(expected) != 1 {
		t.Errorf("the request came after a stall of %.1f s, expected %q after 29 to 34 s:\n%s", stallSeconds, expected, strings.Join(s.lines, "\n"))
	}
}

func TestPathThatLagsInTwoCutsIsReplacedInTheSecond(t *testing.T) {
	s := newLinkScenario(t, "hosts=(a,b,c)")
	s.changeShares, s.receiveFactors["replica-of-c"] = map[string]float64{"a": 0.4, "b": 0.4, "c": 0.4}, 4
	for _, expected := range []string{"replica-of-c", "x"} {
		if s.runCut(); s.holders[2] != expected {
			t.Errorf("checkpoint %d has the copy on %s, expected %s", s.commitCount, s.holders[2], expected)
		}
	}
}

func TestSlowCopyIsRedirectedOnceAHostHasRoom(t *testing.T) {
	s := newLinkScenario(t, "hosts=(a,b,c)")
	s.receiveFactors["replica-of-c"], s.spareHosts = 10, nil
	s.runLine("checkpoint")
	if seconds := s.runUntil(func() bool { return s.countLines("replace=") == 3 }); seconds < 9 {
		t.Errorf("the third request came after %.1f s, expected one in each window of 3 s", seconds)
	}
	s.spareHosts = []string{"x"}
	if s.runUntil(func() bool { return s.commitCount == 1 }); s.holders[2] != "x" {
		t.Errorf("the copy is on %s, expected x", s.holders[2])
	}
}

func TestTimeoutAvoidsTheNewReplicaHostToo(t *testing.T) {
	s := newLinkScenario(t, "hosts=(a,b,c)")
	s.receiveFactors["replica-of-c"], s.receiveFactors["x"] = -1, -1
	s.runLine("checkpoint")
	s.runUntil(func() bool { return s.countLines("timed out") > 0 && s.countLines("checkpoint 1 started") == 2 })
	if s.countLines("leader <- PlanCheckpoint avoid=[c replica-of-c x]") != 1 {
		t.Errorf("expected the second plan to avoid both replica hosts:\n%s", strings.Join(s.lines, "\n"))
	}
}

func TestRanksLeaveASlowWriterOnceItHasCostTheirBlackout(t *testing.T) {
	for factor, expectsMove := range map[float64]bool{6: false, 12: true} {
		s := newLinkScenario(t, "hosts=(a,b,c,d,e) ring")
		s.changeShares, s.holdsLateSaves = map[string]float64{"a": 0.4, "b": 0.4, "c": 0.4, "d": 0.4, "e": 0.4}, true
		s.setSlowHost("c", factor)
		s.runUntil(func() bool { return s.commitCount == 8 || s.countLines("ReserveMigration") > 0 })
		// A blackout of 48 s is worth three holds of 18 s, and those of the first two cuts do not count.
		if expectedCount := map[bool]int{false: 8, true: 5}[expectsMove]; s.commitCount != expectedCount || expectsMove != (s.countLines("ReserveMigration") > 0) {
			t.Errorf("factor %v gave %d commits, expected %d and expectsMove=%t:\n%s", factor, s.commitCount, expectedCount, expectsMove, strings.Join(s.lines, "\n"))
		}
	}
}
