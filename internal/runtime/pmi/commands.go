package pmi

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/gang-cluster/gang/internal/protocol/pmipb"
)

// The first three limits are those of MPICH's Hydra. They include the terminating NUL.
const (
	maxSpaceNameLength = 256
	maxKeyLength       = 64
	maxValueLength     = 1024
	// maxPutCount bounds the puts of one rank between two barriers.
	maxPutCount = 2048
	// maxSequenceBytes bounds the response to get_sequence. The guest library mirrors it, and learns of the command from get_maxes.
	maxSequenceBytes = 16 << 10
)

// outcome is the result of a request. Session.commit applies it.
type outcome struct {
	// response lacks its first "cmd=" and its last newline. It is empty if the request has no response.
	response string
	// update, if not nil, changes the session's state.
	update func(*pmipb.SessionState)
}

// execute may block, and changes nothing in the session.
func (s *Session) execute(r request) (outcome, error) {
	switch r.command {
	case "init":
		if r.fields["pmi_version"] != "1" {
			return s.refuse(r, "response_to_init pmi_version=1 pmi_subversion=1"), nil
		}
		return outcome{"response_to_init pmi_version=1 pmi_subversion=1 rc=0", func(state *pmipb.SessionState) {
			state.Initialized, state.Finalized = true, false
		}}, nil
	case "get_maxes":
		return respond("maxes rc=0 kvsname_max=%d keylen_max=%d vallen_max=%d sequence_max=%d", maxSpaceNameLength, maxKeyLength, maxValueLength, maxSequenceBytes), nil
	case "get_appnum":
		return respond("appnum rc=0 appnum=%d", s.config.ApplicationIndex), nil
	case "get_universe_size":
		return respond("universe_size rc=0 size=%d", s.server.config.RankCount), nil
	case "get_my_kvsname":
		return respond("my_kvsname rc=0 kvsname=kvs_%s", s.server.config.JobID), nil
	case "put":
		return s.executePut(r.fields["key"], r.fields["value"]), nil
	case "get":
		return s.executeGet(r.fields["key"])
	case "get_sequence": // An extension for the guest library.
		return s.executeGetSequence(r.fields["key"], r.fields["first"])
	case "barrier_in":
		return s.executeBarrier()
	case "group_barrier_in": // An extension for PMIx_Fence.
		return s.executeGroupBarrier(r.fields["ranks"])
	case "group_barrier_poll":
		return s.pollGroupBarrier(r.fields["ranks"])
	case "finalize":
		return outcome{"finalize_ack rc=0", func(state *pmipb.SessionState) { state.Finalized = true }}, nil
	case "abort":
		s.executeAbort(r.fields["exitcode"])
		return outcome{}, nil
	case "spawn":
		// MPI_Comm_spawn_multiple sends one request for each program and reads one response.
		if r.fields["spawnssofar"] != r.fields["totspawns"] {
			return outcome{}, nil
		}
		return s.refuse(r, "spawn_result"), nil
	case "publish_name":
		return s.refuse(r, "publish_result"), nil
	case "unpublish_name":
		return s.refuse(r, "unpublish_result"), nil
	case "lookup_name":
		return s.refuse(r, "lookup_result"), nil
	default:
		return s.refuse(r, "error"), nil
	}
}

func respond(format string, arguments ...any) outcome {
	return outcome{response: fmt.Sprintf(format, arguments...)}
}

func (s *Session) refuse(r request, responseCommand string) outcome {
	s.logger.Warn("unsupported PMI request", "command", r.command)
	return respond("%s rc=-1 msg=not_supported_by_gang", responseCommand)
}

func (s *Session) executePut(key, value string) outcome {
	switch {
	case key == "" || len(key) > maxKeyLength:
		return respond("put_result rc=-1 msg=key_length_%d_is_not_in_1_to_%d", len(key), maxKeyLength)
	case len(value) > maxValueLength:
		return respond("put_result rc=-1 msg=value_length_%d_exceeds_%d", len(value), maxValueLength)
	case len(s.state.Puts) >= maxPutCount:
		return respond("put_result rc=-1 msg=more_than_%d_puts_before_a_barrier", maxPutCount)
	}
	return outcome{"put_result rc=0 msg=success", func(state *pmipb.SessionState) {
		state.Puts = append(state.Puts, &pmipb.Entry{Key: []byte(key), Value: []byte(value)})
	}}
}

// findValue prefers the session's own puts, which no barrier has published yet.
func (s *Session) findValue(key string, needsAll bool) (value string, found bool, err error) {
	value, found, err = s.server.getValue(s.ctx, s.config.Rank, s.state, key, needsAll)
	for _, entry := range s.state.Puts {
		if string(entry.Key) == key {
			value, found = string(entry.Value), true
		}
	}
	return value, found, err
}

const successfulGetPrefix = "get_result rc=0 msg=success value="

func (s *Session) executeGet(key string) (outcome, error) {
	value, found, err := s.findValue(key, false)
	if !found {
		return respond("get_result rc=-1 msg=key_%s_not_found value=unknown", key), err
	}
	return outcome{response: successfulGetPrefix + value}, err
}

// executeGetSequence answers the gets of keyPrefix followed by consecutive decimal indexes, until one is missing or the response is full.
func (s *Session) executeGetSequence(keyPrefix, firstIndexText string) (outcome, error) {
	const separator, lastLine = "\ncmd=", "get_sequence_end"
	index, err := strconv.ParseUint(firstIndexText, 10, 32)
	if err != nil {
		return respond("%s rc=-1 msg=invalid_first_index", lastLine), nil //nolint:nilerr // The guest gets the error.
	}
	var response strings.Builder
	for ; ; index++ {
		value, found, err := s.findValue(keyPrefix+strconv.FormatUint(index, 10), true)
		if !found || response.Len()+len(successfulGetPrefix)+len(value)+2*len(separator)+len(lastLine) > maxSequenceBytes {
			return outcome{response: response.String() + lastLine}, err
		}
		response.WriteString(successfulGetPrefix + value + separator)
	}
}

func (s *Session) executeBarrier() (outcome, error) {
	sequence := s.state.CompletedBarrierCount + 1
	request := &pmipb.BarrierRequest{Rank: uint32(s.config.Rank), Sequence: sequence, Puts: slices.Clone(s.state.Puts)}
	if _, err := s.server.config.Backend.Barrier(s.ctx, request); err != nil {
		return outcome{}, fmt.Errorf("enter barrier %d: %w", sequence, err)
	}
	return outcome{"barrier_out rc=0", func(state *pmipb.SessionState) {
		state.CompletedBarrierCount, state.Puts = sequence, nil
	}}, nil
}

// executeAbort sends no response, like Hydra: the guest waits until it is killed.
func (s *Session) executeAbort(exitCodeText string) {
	exitCode, err := strconv.Atoi(exitCodeText)
	if err != nil {
		exitCode = 1
	}
	if s.config.OnAbort != nil {
		// The callback may close this session, which waits for the calling goroutine.
		go s.config.OnAbort(exitCode)
	}
}
