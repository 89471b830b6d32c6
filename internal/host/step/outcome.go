package step

import (
	"cmp"
	"fmt"
	"strings"
	"syscall"

	"github.com/gang-cluster/gang/internal/host/step/launcher"
)

// signalExitCodeBase plus its number is the exit code for a signal, as in a shell.
const signalExitCodeBase = 128

// outcome decides from the tasks' exits whether the others must be killed, and what the launcher returns.
type outcome struct {
	step     *launcher.Step
	exitCode int
	// isEnding is set once the step has failed. Later exits are consequences.
	isEnding bool
	// usesMPI is set once a task has entered a PMI barrier, in which it waits for all others.
	usesMPI bool
	// absentRank has exited without MPI_Init, if it is not nil.
	absentRank *int
	// report prints why a task failed.
	report func(message string)
}

func (o *outcome) addExit(rank int, exit *taskExit) {
	if o.isEnding {
		return
	}
	description := fmt.Sprintf("exited with code %d", exit.Code)
	if exit.Signal != 0 {
		description = fmt.Sprintf("was killed by signal %d (%v)", int(exit.Signal), exit.Signal)
	}
	if exit.Signal == syscall.SIGKILL {
		description += ", as at the memory limit of its slot,"
	}
	switch {
	case exit.StartError != "":
		o.fail(exit.Code, fmt.Sprintf("task %d %s", rank, exit.StartError))
	case exit.IsAbort:
		o.fail(exit.Code&0xff, fmt.Sprintf("task %d called MPI_Abort with code %d", rank, exit.Code))
	case exit.IsInitialized && !exit.IsFinalized:
		o.fail(exit.Code, fmt.Sprintf("task %d %s without calling MPI_Finalize", rank, description))
	case exit.Signal != 0 && o.step.EndsAtSignal, exit.Code != 0 && o.step.EndsAtFailure:
		o.fail(exit.Code, strings.TrimSuffix(fmt.Sprintf("task %d %s", rank, description), ","))
	default:
		if o.step.Dialect == launcher.Hydra {
			o.exitCode |= exit.Code
		} else if o.exitCode = max(o.exitCode, exit.Code); exit.Code != 0 {
			o.report(strings.TrimSuffix(fmt.Sprintf("task %d %s", rank, description), ","))
		}
		if !exit.IsInitialized && o.absentRank == nil {
			o.absentRank = &rank
			o.checkAbsence()
		}
	}
}

func (o *outcome) addBarrier() {
	o.usesMPI = true
	o.checkAbsence()
}

func (o *outcome) checkAbsence() {
	if o.usesMPI && o.absentRank != nil {
		o.fail(o.exitCode, fmt.Sprintf("task %d exited without calling MPI_Init, in which other tasks wait", *o.absentRank))
	}
}

func (o *outcome) fail(exitCode int, message string) {
	if !o.isEnding {
		o.isEnding, o.exitCode = true, cmp.Or(exitCode, 1)
		o.report(message)
	}
}
