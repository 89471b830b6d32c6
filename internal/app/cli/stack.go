package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

// mpiFunctionPattern matches the C and Fortran entry points of MPI, and captures their common name.
var mpiFunctionPattern = regexp.MustCompile(`^[Pp]?((?:MPI|mpi)_[A-Za-z]\w*)$`)

func (a *application) newStackCommand() *cobra.Command {
	var rank *uint32
	var isFull bool
	command := &cobra.Command{
		Use:     "stack JOB [RANK]",
		Short:   "Show the call stacks of a running job's ranks, with equal ones grouped",
		Example: "  gang stack atlantic\n  gang stack atlantic 17 --full",
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) < 2 {
				return expectArguments("JOB")(command, arguments)
			}
			number, err := strconv.ParseUint(arguments[1], 10, 32)
			if rank = new(uint32(number)); err != nil {
				return fmt.Errorf("RANK is %q, expected a number from 0", arguments[1])
			}
			return expectArguments("JOB", "RANK")(command, arguments)
		},
		ValidArgsFunction: completeInOrder(a.completeJob),
	}
	command.Flags().BoolVar(&isFull, "full", false, "also show the frames within MPI calls")
	return a.completeViewCommand(command, &viewOptions{}, func(ctx context.Context, cluster *client.Client, arguments []string) (view, error) {
		stacks, err := cluster.GetStacks(ctx, arguments[0], rank)
		return groupStacks(stacks, isFull), err
	})
}

// stackGroupView is one stack, or one error, with the ranks that have it.
type stackGroupView struct {
	Ranks        []uint32 `json:"ranks"`
	Program      string   `json:"program"`
	IsMainThread bool     `json:"is_main_thread"`
	Frames       []string `json:"frames"`
	Error        string   `json:"error"`
}

type stackListView []*stackGroupView

// groupStacks puts errors and main threads first, and among those the stacks that the fewest ranks have.
func groupStacks(ranks []*gangpb.RankStacks, isFull bool) stackListView {
	groups, groupsByKey := stackListView{}, map[string]*stackGroupView{}
	add := func(rank uint32, group stackGroupView) {
		key := fmt.Sprintf("%#v", group)
		if groupsByKey[key] == nil {
			groups, groupsByKey[key] = append(groups, &group), &group
		}
		groupsByKey[key].Ranks = slices.Compact(append(groupsByKey[key].Ranks, rank))
	}
	for _, stacks := range ranks {
		if len(stacks.GetThreads()) == 0 {
			add(stacks.GetRank(), stackGroupView{IsMainThread: true, Frames: []string{}, Error: cmp.Or(stacks.GetError(), "it has no process")})
		}
		for _, thread := range stacks.GetThreads() {
			add(stacks.GetRank(), stackGroupView{Program: thread.GetProgram(), IsMainThread: thread.GetIsMainThread(), Frames: formatFrames(thread.GetFrames(), isFull)})
		}
	}
	getOrder := func(group *stackGroupView) int {
		if group.IsMainThread {
			return len(group.Ranks)
		}
		return len(ranks) + len(group.Ranks)
	}
	slices.SortStableFunc(groups, func(a, b *stackGroupView) int { return cmp.Compare(getOrder(a), getOrder(b)) })
	return groups
}

// formatFrames without isFull starts at the program's MPI call, below which the stacks of polling ranks keep changing.
func formatFrames(frames []*gangpb.StackFrame, isFull bool) []string {
	lines := []string{}
	for _, frame := range frames {
		file := path.Base(frame.GetPath())
		if match := mpiFunctionPattern.FindStringSubmatch(frame.GetFunction()); !isFull && match != nil && strings.HasPrefix(file, "libmpi") {
			lines = []string{match[1]}
		} else if isFull || file != "libgang.so" {
			location := cmp.Or(frame.GetSourceLocation(), fmt.Sprintf("%s+%#x", file, frame.GetAddress()))
			lines = append(lines, fmt.Sprintf("%s (%s)", cmp.Or(frame.GetFunction(), "??"), location))
		}
	}
	return lines
}

// formatRankRanges takes ascending ranks.
func formatRankRanges(ranks []uint32) string {
	var ranges []string
	for first, last := 0, 0; first < len(ranks); first = last + 1 {
		for last = first; last+1 < len(ranks) && ranks[last+1] == ranks[last]+1; {
			last++
		}
		if ranges = append(ranges, fmt.Sprint(ranks[first])); last > first {
			ranges[len(ranges)-1] += fmt.Sprint("-", ranks[last])
		}
	}
	if len(ranks) == 1 {
		return "rank " + ranges[0]
	}
	return "ranks " + strings.Join(ranges, ",")
}

func (groups stackListView) writeText(output io.Writer, _ bool) error {
	var lines []string
	for _, group := range groups {
		title := cmp.Or(group.Error, group.Program)
		if !group.IsMainThread {
			title += ", other thread"
		}
		lines = append(lines, "", formatRankRanges(group.Ranks)+": "+title)
		for _, frame := range group.Frames {
			lines = append(lines, "  "+frame)
		}
	}
	for _, line := range lines[min(1, len(lines)):] {
		if _, err := fmt.Fprintln(output, replaceControlCharacters(line)); err != nil {
			return err
		}
	}
	return nil
}
