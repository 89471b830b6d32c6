package guest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gang-cluster/gang/internal/runtime/pmi"
)

func TestPrefetchGivesTheRepliesOfSingleGets(t *testing.T) {
	program := filepath.Join(t.TempDir(), "client")
	runCommand(t, exec.Command("cc", "-D_GNU_SOURCE", "-o", program, "testdata/pmi_prefetch_client.c"))
	var requests, expected strings.Builder
	add := func(request, reply string) {
		fmt.Fprintf(&requests, "cmd=%s\n", request)
		fmt.Fprintf(&expected, "cmd=%s\n", reply)
	}
	addPut := func(key, value string) { add("put key="+key+" value="+value, "put_result rc=0 msg=success") }
	addGet := func(key, value string) { add("get kvsname=k key="+key, "get_result rc=0 msg=success value="+value) }
	const keyCount = 1000 // Their replies fill several responses.
	formatKey := func(index int) string { return fmt.Sprint("-allgather-1-", index) }
	formatValue := func(index int) string { return strings.Repeat("x", index%100) + fmt.Sprint(index) }
	for index := range keyCount {
		addPut(formatKey(index), formatValue(index))
	}
	addPut("-allgather-1-07", "leading-zero")
	addPut("-allgather-2-8", "second")
	add("barrier_in", "barrier_out rc=0")
	addGet(formatKey(0), formatValue(0)) // The server is not known yet.
	add("get_maxes", "maxes rc=0 kvsname_max=256 keylen_max=64 vallen_max=1024 sequence_max=16384")
	for index := range keyCount {
		addGet(formatKey(index), formatValue(index))
	}
	add("get kvsname=k key=-allgather-1-1000", "get_result rc=-1 msg=key_-allgather-1-1000_not_found value=unknown")
	addGet(formatKey(500), formatValue(500))
	addGet(formatKey(6), formatValue(6))
	addGet("-allgather-1-07", "leading-zero")
	addGet(formatKey(7), formatValue(7))
	addGet("-allgather-2-8", "second")
	addGet(formatKey(8), formatValue(8))
	addPut(formatKey(9), "changed")
	addGet(formatKey(9), "changed")
	expected.WriteString("3 forwarded\n")

	server := pmi.NewServer(pmi.ServerConfig{RankCount: 1, Backend: pmi.NewExchange(1, nil)})
	defer server.Close()
	_, socket, err := server.OpenSession(pmi.SessionConfig{})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := exec.CommandContext(ctx, program)
	client.Stdin, client.ExtraFiles, client.Env = strings.NewReader(requests.String()), []*os.File{socket}, []string{"PMI_FD=3"}
	if output := runCommand(t, client); output != expected.String() {
		t.Errorf("the output is\n%s\nexpected\n%s", output, expected.String())
	}
}
