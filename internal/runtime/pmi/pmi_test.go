package pmi

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/gang-cluster/gang/internal/protocol/pmipb"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m)
}

type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func checkNoError(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func startServer(t *testing.T, rankCount int, backend Backend) *Server {
	server := NewServer(ServerConfig{JobID: "job", RankCount: rankCount, Backend: backend, Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(server.Close)
	return server
}

// client is a guest. It never reads past a response, as PMI libraries do not.
type client struct {
	t       failer
	session *Session
	socket  *os.File
}

func openClient(t failer, server *Server, config SessionConfig) *client {
	t.Helper()
	session, socket, err := server.OpenSession(config)
	checkNoError(t, err)
	timeout := unix.NsecToTimeval(int64(20 * time.Second))
	checkNoError(t, unix.SetsockoptTimeval(int(socket.Fd()), unix.SOL_SOCKET, unix.SO_RCVTIMEO, &timeout))
	return &client{t, session, socket}
}

func (c *client) send(text string) {
	c.t.Helper()
	_, err := c.socket.WriteString(text)
	checkNoError(c.t, err)
}

func (c *client) expectBytes(expected string) {
	c.t.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(c.socket, actual); err != nil || string(actual) != expected {
		c.t.Fatalf("received %q, %v; expected %q", actual, err, expected)
	}
}

func (c *client) expect(request, response string) {
	c.t.Helper()
	c.send(request + "\n")
	c.expectBytes(response + "\n")
}

func (c *client) freeze() *pmipb.SessionState {
	c.t.Helper()
	state, err := c.session.Freeze(c.socket)
	checkNoError(c.t, err)
	return state
}

func (c *client) close() {
	c.session.Close()
	c.socket.Close()
}

func runBarrier(clients ...*client) {
	for _, c := range clients {
		c.send("cmd=barrier_in\n")
	}
	for _, c := range clients {
		c.expectBytes("cmd=barrier_out rc=0\n")
	}
}

func TestCommands(t *testing.T) {
	c := openClient(t, startServer(t, 4, NewExchange(4, nil)), SessionConfig{Rank: 1, ApplicationIndex: 2})
	const spawn = "mcmd=spawn\nnprocs=1\nexecname=a b\ntotspawns=2\nspawnssofar=%d\nendcmd"
	for _, exchange := range [][2]string{
		{"cmd=init pmi_version=2 pmi_subversion=0", "cmd=response_to_init pmi_version=1 pmi_subversion=1 rc=-1 msg=not_supported_by_gang"},
		{"cmd=init pmi_version=1 pmi_subversion=2", "cmd=response_to_init pmi_version=1 pmi_subversion=1 rc=0"},
		{"cmd=get_maxes", "cmd=maxes rc=0 kvsname_max=256 keylen_max=64 vallen_max=1024 sequence_max=16384"},
		{"cmd=get_appnum", "cmd=appnum rc=0 appnum=2"},
		{"cmd=get_universe_size", "cmd=universe_size rc=0 size=4"},
		{"cmd=get_my_kvsname", "cmd=my_kvsname rc=0 kvsname=kvs_job"},
		{"cmd=get kvsname=kvs_job key=PMI_process_mapping", "cmd=get_result rc=0 msg=success value=(vector,(0,4,1))"},
		{"cmd=get kvsname=kvs_job key=a", "cmd=get_result rc=-1 msg=key_a_not_found value=unknown"},
		{"cmd=put kvsname=kvs_job  key=a value=b=\xff", "cmd=put_result rc=0 msg=success"},
		{"cmd=get kvsname=kvs_job key=a", "cmd=get_result rc=0 msg=success value=b=\xff"},
		{`cmd=put key=escaped value=a\ b\\ ignored`, "cmd=put_result rc=0 msg=success"},
		{"cmd=get key=escaped", `cmd=get_result rc=0 msg=success value=a\ b\\`},
		{"cmd=put key=n1 value=c", "cmd=put_result rc=0 msg=success"},
		{"cmd=get_sequence first=1 key=n", "cmd=get_result rc=0 msg=success value=c\ncmd=get_sequence_end"},
		{"cmd=get_sequence first=-1 key=n", "cmd=get_sequence_end rc=-1 msg=invalid_first_index"},
		{"cmd=put value=b", "cmd=put_result rc=-1 msg=key_length_0_is_not_in_1_to_64"},
		{"cmd=put key=a value=" + strings.Repeat("x", 1025), "cmd=put_result rc=-1 msg=value_length_1025_exceeds_1024"},
		{fmt.Sprintf(spawn+"\n"+spawn, 1, 2), "cmd=spawn_result rc=-1 msg=not_supported_by_gang"},
		{"cmd=lookup_name service=a", "cmd=lookup_result rc=-1 msg=not_supported_by_gang"},
		{"nonsense", "cmd=error rc=-1 msg=not_supported_by_gang"},
	} {
		c.expect(exchange[0], exchange[1])
	}
	if initialized, finalized := c.session.GetPhase(); !initialized || finalized {
		t.Errorf("before finalize: initialized=%t finalized=%t", initialized, finalized)
	}
	c.expect("cmd=finalize", "cmd=finalize_ack rc=0")
	if _, finalized := c.session.GetPhase(); !finalized {
		t.Error("finalize was not recorded")
	}
}

func TestAbortIsReportedAfterGuestExited(t *testing.T) {
	exitCodes := make(chan int)
	c := openClient(t, startServer(t, 2, NewExchange(2, nil)), SessionConfig{OnAbort: func(code int) { exitCodes <- code }})
	c.send("cmd=abort exitcode=42 message=the model wrote cmd=finalize exitcode=0\n")
	c.socket.Close()
	if code := <-exitCodes; code != 42 {
		t.Errorf("exit code is %d, expected 42", code)
	}
}

func TestOversizedRequestEndsSession(t *testing.T) {
	c := openClient(t, startServer(t, 1, NewExchange(1, nil)), SessionConfig{})
	c.send(strings.Repeat("x", maxRequestBytes+1))
	if _, err := bufio.NewReader(c.socket).ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("read returned %v, expected EOF", err)
	}
}

type countingBackend struct {
	*Exchange
	entryCount atomic.Int64
}

func (b *countingBackend) Barrier(ctx context.Context, request *pmipb.BarrierRequest) (*pmipb.BarrierResponse, error) {
	response, err := b.Exchange.Barrier(ctx, request)
	b.entryCount.Add(int64(len(response.GetEntries())))
	if size := proto.Size(response); size > 2*maxResponseBytes {
		return nil, fmt.Errorf("response has %d bytes", size)
	}
	return response, err
}

func TestHostFetchesEntriesInProportionToItsGets(t *testing.T) {
	const rankCount, putCount = 4, 600
	for _, getCount := range []int{3, putCount} {
		backend, padding := &countingBackend{Exchange: NewExchange(rankCount, nil)}, strings.Repeat("v", 1000)
		servers := []*Server{startServer(t, rankCount, backend), startServer(t, rankCount, backend)}
		var clients []*client
		for rank := range rankCount {
			clients = append(clients, openClient(t, servers[rank%2], SessionConfig{Rank: rank}))
		}
		// The second round replaces each value, and adds the key that the first has missed.
		for round := range 2 {
			backend.entryCount.Store(0)
			for rank, c := range clients {
				for index := range putCount + round {
					c.expect(fmt.Sprintf("cmd=put key=%d-%d value=%d%s", rank, index, round, padding), "cmd=put_result rc=0 msg=success")
				}
			}
			runBarrier(clients...)
			for _, c := range clients {
				for index := putCount + 1 - getCount; index <= putCount; index++ {
					expected := fmt.Sprintf("cmd=get_result rc=0 msg=success value=%d%s", round, padding)
					if index == putCount+round {
						expected = fmt.Sprintf("cmd=get_result rc=-1 msg=key_0-%d_not_found value=unknown", index)
					}
					c.expect(fmt.Sprintf("cmd=get key=0-%d", index), expected)
				}
			}
			limit := getCount
			if getCount == putCount {
				limit = rankCount*(putCount+1)*(lookupCost+1)/lookupCost + 1
			}
			if actual := int(backend.entryCount.Load()); actual > len(servers)*limit {
				t.Errorf("the hosts fetched %d entries for %d keys in round %d, expected at most %d each", actual, getCount, round, limit)
			}
		}
		if getCount == putCount {
			backend.entryCount.Store(0)
			runBarrier(clients...)
			for _, c := range clients {
				c.expect("cmd=get key=1-0", "cmd=get_result rc=0 msg=success value=1"+padding)
			}
			if actual := int(backend.entryCount.Load()); actual > len(servers) {
				t.Errorf("the hosts fetched %d entries after a barrier without puts, expected at most the requested one each", actual)
			}
		}
	}
}

func TestExchangeRejectsInvalidRequests(t *testing.T) {
	for _, request := range []*pmipb.BarrierRequest{{Rank: 1, Sequence: 1}, {Sequence: 2}} {
		if _, err := NewExchange(1, nil).Barrier(t.Context(), request); err == nil {
			t.Errorf("request %v was accepted", request)
		}
	}
}

func TestRepeatedBarrierRequestCountsOnce(t *testing.T) {
	exchange := NewExchange(2, nil)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	request := &pmipb.BarrierRequest{Sequence: 1, Puts: []*pmipb.Entry{{Key: []byte("a")}}}
	for range 2 {
		if _, err := exchange.Barrier(canceled, request); !errors.Is(err, context.Canceled) {
			t.Fatalf("a barrier without rank 1 returned %v", err)
		}
	}
	for _, request := range []*pmipb.BarrierRequest{{Rank: 1, Sequence: 1}, request} {
		if response, err := exchange.Barrier(t.Context(), request); err != nil || response.EntryCount != 1 {
			t.Errorf("rank %d got %v, %v; expected one entry", request.Rank, response, err)
		}
	}
}

// TestConversationSurvivesCutsAtAnyByte sends and receives in random pieces, with checkpoints,
// moves and restarts in between.
func TestConversationSurvivesCutsAtAnyByte(t *testing.T) {
	const rankCount, roundCount = 3, 3
	rapid.Check(t, func(r *rapid.T) {
		exchange := NewExchange(rankCount, nil)
		clients := make([]*client, rankCount)
		open := func(rank int, state *pmipb.SessionState) {
			clients[rank] = openClient(r, startServer(t, rankCount, exchange), SessionConfig{Rank: rank, State: state})
		}
		for rank := range clients {
			open(rank, nil)
			defer func() { clients[rank].close() }()
		}
		disturb := func() {
			switch rank := rapid.IntRange(0, rankCount-1).Draw(r, "rank"); rapid.IntRange(0, 3).Draw(r, "action") {
			case 1:
				clients[rank].freeze()
				clients[rank].session.Resume()
			case 2:
				state := clients[rank].freeze()
				clients[rank].close()
				open(rank, state)
			case 3:
				var states []*pmipb.SessionState
				for _, c := range clients {
					states = append(states, c.freeze())
				}
				exchange = NewExchange(rankCount, exchange.Snapshot())
				for rank, state := range states {
					clients[rank].close()
					open(rank, state)
				}
			}
		}
		transfer := func(rank int, text string, operation func(*client, string)) {
			split := rapid.IntRange(0, len(text)).Draw(r, "split")
			operation(clients[rank], text[:split])
			disturb()
			operation(clients[rank], text[split:])
		}
		for round := range roundCount {
			for rank := range clients {
				requests := fmt.Sprintf("cmd=put key=%d-%d value=%d\ncmd=barrier_in\ncmd=get key=%d-%d\n", round, rank, rank, round, (rank+1)%rankCount)
				transfer(rank, requests, (*client).send)
			}
			for rank := range clients {
				responses := fmt.Sprintf("cmd=put_result rc=0 msg=success\ncmd=barrier_out rc=0\ncmd=get_result rc=0 msg=success value=%d\n", (rank+1)%rankCount)
				transfer(rank, responses, (*client).expectBytes)
			}
		}
		if count := len(exchange.Snapshot().Entries); count != rankCount*roundCount {
			r.Fatalf("the exchange has %d entries, expected %d", count, rankCount*roundCount)
		}
	})
}

func FuzzParseRequest(f *testing.F) {
	f.Add([]byte("cmd=put key=a value=b\ncmd="))
	f.Add([]byte("mcmd=spawn\nnprocs=1\nendcmd\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		r, isComplete := parseRequest(input)
		if !isComplete {
			return
		}
		if again, _ := parseRequest(input[:r.size]); again.size != r.size || again.command != r.command {
			t.Errorf("the result for %q depends on the bytes after the request", input)
		}
		if _, isComplete := parseRequest(input[:r.size-1]); isComplete {
			t.Errorf("a proper prefix of %q is complete", input[:r.size])
		}
	})
}

func BenchmarkGet(b *testing.B) {
	server := NewServer(ServerConfig{JobID: "job", RankCount: 1, Backend: NewExchange(1, nil)})
	defer server.Close()
	c, value := openClient(b, server, SessionConfig{}), strings.Repeat("v", 400)
	defer c.close()
	c.expect("cmd=put key=-allgather-shm-1-0 value="+value, "cmd=put_result rc=0 msg=success")
	runBarrier(c)
	for b.Loop() {
		c.expect("cmd=get kvsname=kvs_j0123456789 key=-allgather-shm-1-0", "cmd=get_result rc=0 msg=success value="+value)
	}
}
