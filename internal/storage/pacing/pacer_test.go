package pacing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

const linkRate = 100 * mebibyte

func TestSaveFindsTheRateOfALinkAndLeavesNoQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newTestLink(t, linkRate)
		save := link.startTransfer(link.addSender(0), Demand{Class: Save}, 0)
		for _, rate := range []float64{linkRate, 12 * linkRate, linkRate / 5, linkRate} {
			link.setRate(rate)
			time.Sleep(3 * time.Second)
			var delay time.Duration
			rates := measureRates(func() { delay = link.measureMeanDelay(4 * time.Second) }, save)
			checkRate(t, fmt.Sprintf("the save on %.0f MiB/s, with a delay of %v,", rate/mebibyte, delay), rates[0], 0.75*rate, 1.01*rate)
			if delay > time.Millisecond {
				t.Errorf("messages wait for %v on a link of %.0f MiB/s, expected at most 1ms", delay, rate/mebibyte)
			}
		}
	})
}

func TestJitterDoesNotSlowASave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newTestLink(t, linkRate)
		link.foreignDelay.Store(int64(noisyRoundTrip))
		link.maxJitter = 8 * time.Millisecond
		save := link.startTransfer(link.addSender(0), Demand{Class: Save}, 0)
		time.Sleep(3 * time.Second)
		var delay time.Duration
		checkRate(t, "the save", measureRates(func() { delay = link.measureMeanDelay(4 * time.Second) }, save)[0], 0.9*linkRate, 1.01*linkRate)
		if delay > 2*noisyTargetDelay {
			t.Errorf("messages wait for %v, expected at most %v", delay, 2*noisyTargetDelay)
		}
	})
}

func TestEightHostsShareALinkFairly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newTestLink(t, linkRate)
		var saves []*testTransfer
		for range 8 {
			saves = append(saves, link.startTransfer(link.addSender(0), Demand{Class: Save}, 0))
			time.Sleep(503 * time.Millisecond)
		}
		var delay time.Duration
		var total float64
		for index, rate := range measureRates(func() { delay = link.measureMeanDelay(10 * time.Second) }, saves...) {
			checkRate(t, fmt.Sprint("save ", index), rate, linkRate/16, linkRate/5)
			total += rate
		}
		checkRate(t, fmt.Sprintf("the link, with a delay of %v,", delay), total, 0.75*linkRate, 1.01*linkRate)
		if delay > 2*time.Millisecond {
			t.Errorf("messages wait for %v, expected at most 2ms", delay)
		}
	})
}

func TestOnlyADeadlineMakesASaveJoinAStandingQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newTestLink(t, linkRate)
		deadline := time.Now().Add(20 * time.Second)
		withDeadline := link.startTransfer(link.addSender(0), Demand{Class: Save, Deadline: deadline}, 500*mebibyte)
		withoutDeadline := link.startTransfer(link.addSender(0), Demand{Class: Save}, 0)
		time.Sleep(400 * time.Millisecond)
		link.foreignDelay.Store(int64(30 * time.Millisecond))
		checkRate(t, "the save without a deadline", measureRates(withDeadline.senders.Wait, withoutDeadline)[0], 0.5*minRate, 3*minRate)
		if early := time.Until(deadline); early < time.Second || early > 6*time.Second {
			t.Errorf("the save ended %v before its deadline, expected 1s to 6s", early)
		}
	})
}

// Behind a queue that was full before the first probe, the controller's rate follows the deadline's. Its window
// then holds one frame, so the save gets the share of one connection.
func TestLateSaveGetsTheFullWindowAtTheControllersRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transfer := NewTransfer(Demand{Class: Save, Deadline: time.Now().Add(15 * time.Second)})
		transfer.AddExpectedBytes(300 * mebibyte)
		frame := &Frame{transfer: transfer, path: &path{grantedBytes: fullWindowBytes / 2}}
		pacer := &Pacer{controllers: [activityCount]controller{{rate: linkRate, maxRate: maxFloorRate}}, waiting: []*Frame{frame}}
		for _, isLate := range []bool{false, true} {
			now := time.Now()
			if isSelected := pacer.selectFrameLocked(now, pacer.selectRateLocked(now)) != nil; isSelected != isLate {
				t.Errorf("a frame with isLate=%v has isSelected=%v, expected %v", isLate, isSelected, isLate)
			}
			time.Sleep(5 * time.Second)
		}
	})
}

func TestHigherClassTakesTheLinkWithoutStarvingTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newTestLink(t, linkRate)
		sender := link.addSender(0)
		var transfers []*testTransfer
		for class := Repair; class <= Urgent; class++ {
			transfers = append(transfers, link.startTransfer(sender, Demand{Class: class}, 0))
			time.Sleep(time.Second)
			for index, rate := range measureRates(sleepFor(4*time.Second), transfers...) {
				if name := fmt.Sprintf("class %d beside class %d", index+1, class); index == len(transfers)-1 {
					checkRate(t, name, rate, 0.75*linkRate, 1.02*linkRate)
				} else {
					checkRate(t, name, rate, 0.5*mebibyte, 2*mebibyte)
				}
			}
		}
	})
}

func TestPrecopyLeavesASaveWhatItsDeadlineRequires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newTestLink(t, linkRate)
		sender, deadline := link.addSender(0), time.Now().Add(20*time.Second)
		precopy := link.startTransfer(sender, Demand{Class: Precopy}, 0)
		save := link.startTransfer(sender, Demand{Class: Save, Deadline: deadline}, 400*mebibyte)
		checkRate(t, "the pre-copy", measureRates(save.senders.Wait, precopy)[0], 0.5*linkRate, linkRate)
		if early := time.Until(deadline); early < time.Second {
			t.Errorf("the save ended %v before its deadline, expected at least 1s", early)
		}
	})
}

func TestUrgentFramesOfEitherHostPreemptASave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newTestLink(t, linkRate)
		sender := link.addSender(0)
		save := link.startTransfer(sender, Demand{Class: Save}, 0)
		for _, host := range []*Pacer{sender, link.receiver} {
			checkRate(t, "the save alone", measureRates(sleepFor(2*time.Second), save)[0], 0.7*linkRate, 1.01*linkRate)
			checkRate(t, "the pre-empted save", measureRates(func() {
				for range 400 {
					host.RecordUrgentFrame(frameBytes)
					time.Sleep(10 * time.Millisecond)
				}
			}, save)[0], 0.2*mebibyte, 3*mebibyte)
		}
	})
}

func TestPreemptionOfEitherHostLastsUntilItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newTestLink(t, linkRate)
		sender := link.addSender(0)
		save := link.startTransfer(sender, Demand{Class: Save}, 0)
		for _, host := range []*Pacer{sender, link.receiver} {
			time.Sleep(2 * time.Second)
			endFirst, endSecond := host.BeginPreemption(), host.BeginPreemption()
			endFirst()
			checkRate(t, "the pre-empted save", measureRates(sleepFor(4*time.Second), save)[0], 0.2*mebibyte, 3*mebibyte)
			endSecond()
			checkRate(t, "the save afterwards", measureRates(sleepFor(4*time.Second), save)[0], 0.7*linkRate, 1.01*linkRate)
		}
	})
}

func TestUrgentTransferFillsTheLinkWithABoundedQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newTestLink(t, linkRate)
		restore := link.startTransfer(link.addSender(linkRate/4), Demand{Class: Urgent}, 0)
		var delay time.Duration
		checkRate(t, "the restore", measureRates(func() { delay = link.measureMeanDelay(2 * time.Second) }, restore)[0], 0.99*linkRate, 1.05*linkRate)
		if delay > 50*time.Millisecond {
			t.Errorf("messages wait for %v, expected at most 50ms", delay)
		}
	})
}

func TestUrgentFramesOfAStarvedHostBypassTheSchedulerOnlyOnAFastPath(t *testing.T) {
	for bytesPerSecond, isScheduled := range map[int]bool{minUnscheduledRate / 2: true, 2 * minUnscheduledRate: false} {
		synctest.Test(t, func(t *testing.T) {
			pacer, transfer := NewPacer(Config{}), NewTransfer(Demand{Class: Urgent})
			defer pacer.Close()
			defer pacer.BeginPreemption()()
			var frame *Frame
			for range bytesPerSecond / mebibyte {
				frame, _ = pacer.Admit(t.Context(), transfer, "destination", mebibyte)
				frame.End()
				time.Sleep(time.Second * mebibyte / time.Duration(bytesPerSecond))
			}
			if (frame != nil) != isScheduled {
				t.Errorf("at %d bytes a second the last frame is %v, expected a scheduled one: %t", bytesPerSecond, frame, isScheduled)
			}
		})
	}
}

func TestCapHoldsAfterTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newTestLink(t, linkRate)
		save := link.startTransfer(link.addSender(linkRate/4), Demand{Class: Save, Deadline: time.Now().Add(time.Second)}, linkRate)
		checkRate(t, "the save", measureRates(save.senders.Wait, save)[0], 0.24*linkRate, 0.255*linkRate)
	})
}

// steppingRank computes and then communicates in each step.
type steppingRank struct{ computation, step time.Duration }

func (r steppingRank) ReadActivity() (isInsideMPI bool, callCount uint64, isKnown bool) {
	now := time.Duration(time.Now().UnixNano())
	if now%r.step < r.computation {
		return false, uint64(now.Truncate(r.step)), true
	}
	return true, uint64(now), true
}

// blockedRank waits in one MPI call, as in a hold.
type blockedRank struct{}

func (blockedRank) ReadActivity() (isInsideMPI bool, callCount uint64, isKnown bool) {
	return true, 1, true
}

func TestSaveSendsWhileRanksCompute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, rank := newTestLink(t, linkRate), steppingRank{90 * time.Millisecond, 100 * time.Millisecond}
		sender := link.addSender(0)
		defer sender.ObserveRank("job", rank)()
		save := link.startTransfer(sender, Demand{Class: Save}, 0)
		time.Sleep(time.Second + rank.computation + 2*pollInterval)
		checkRate(t, "the save", measureRates(func() {
			for range 30 {
				sentBytes := save.sentBytes.Load()
				time.Sleep(rank.step - rank.computation - 3*pollInterval)
				if byteCount := save.sentBytes.Load() - sentBytes; byteCount > 0 {
					t.Errorf("%d bytes were sent while the rank communicated, expected none", byteCount)
				}
				time.Sleep(rank.computation + 3*pollInterval)
			}
		}, save)[0], 0.7*0.9*linkRate, linkRate)
	})
}

func TestSaveDoesNotWaitForRanksThatNeverCompute(t *testing.T) {
	for _, rank := range []ObservableRank{steppingRank{0, time.Second}, blockedRank{}} {
		synctest.Test(t, func(t *testing.T) {
			link := newTestLink(t, linkRate)
			sender := link.addSender(0)
			defer sender.ObserveRank("job", rank)()
			save := link.startTransfer(sender, Demand{Class: Save}, 0)
			time.Sleep(3 * time.Second)
			checkRate(t, fmt.Sprintf("the save beside a %T", rank), measureRates(sleepFor(3*time.Second), save)[0], 0.75*linkRate, 1.01*linkRate)
		})
	}
}

func TestWaitEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := newTestLink(t, linkRate).addSender(0)
		sender.RecordUrgentFrame(frameBytes)
		ctx, cancel := context.WithTimeout(t.Context(), preemptionTime/2)
		defer cancel()
		if _, err := sender.Admit(ctx, NewTransfer(Demand{Class: Save}), "receiver", frameBytes); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Admit returned %v, expected %v", err, context.DeadlineExceeded)
		}
	})
}

func FuzzProbeReply(f *testing.F) {
	f.Add(make([]byte, 27))
	f.Add(bytes.Repeat([]byte{0x80}, 27))
	f.Fuzz(func(t *testing.T, replies []byte) {
		client := probeClient{dial: func(context.Context, string) (net.Conn, error) {
			return &scriptedConn{replies: bytes.NewReader(replies)}, nil
		}}
		defer client.close()
		if result, err := client.probe(t.Context()); err == nil && (result.roundTrip <= 0 || result.roundTrip > probeTimeout) {
			t.Errorf("the round trip is %v, expected a positive one of at most %v", result.roundTrip, probeTimeout)
		}
	})
}

type scriptedConn struct {
	net.Conn
	replies io.Reader
}

func (c *scriptedConn) Read(data []byte) (int, error) { return c.replies.Read(data) }
func (*scriptedConn) Write(data []byte) (int, error)  { return len(data), nil }
func (*scriptedConn) SetDeadline(time.Time) error     { return nil }
func (*scriptedConn) Close() error                    { return nil }

// At the lowest rate, one of many admitted frames is always overdue.
func TestOverdueFrameThatWaitsForTheRateDoesNotBlockAnUrgentOne(t *testing.T) {
	now := time.Now()
	overdue := &Frame{transfer: NewTransfer(Demand{Class: Save}), path: &path{}, isAdmitted: true, grantTime: now.Add(-maxChunkInterval)}
	urgent := &Frame{transfer: NewTransfer(Demand{Class: Urgent}), path: &path{}}
	pacer := &Pacer{controllers: [activityCount]controller{{rate: minRate, maxRate: maxFloorRate}}, waiting: []*Frame{overdue, urgent}}
	for delay, expected := range map[time.Duration]*Frame{0: overdue, time.Millisecond: urgent} {
		if pacer.sendTime = now.Add(delay); pacer.selectFrameLocked(now, minRate) != expected {
			t.Errorf("the rate allows a chunk in %v, and the other frame is selected, expected that of class %d", delay, expected.transfer.GetClass())
		}
	}
}
