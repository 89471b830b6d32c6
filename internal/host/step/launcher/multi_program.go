package launcher

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kballard/go-shellquote"

	"github.com/gang-cluster/gang/internal/base/hostlist"
)

// readMultiProgramFile returns a program for each task of common, whose arguments are the file and what all commands end with.
func (c Caller) readMultiProgramFile(common Program) ([]Program, error) {
	lines, err := c.readLines(common.Arguments[0])
	if err != nil {
		return nil, err
	}
	programs := make([]Program, common.TaskCount)
	for lineIndex, line := range lines {
		words, err := shellquote.Split(line)
		if err != nil || len(words) < 2 {
			return nil, fmt.Errorf("line %q does not have the form TASKS PROGRAM [ARGUMENT...]", line)
		}
		tasks, err := listLineTasks(words[0], programs)
		if err != nil {
			return nil, fmt.Errorf("line %q: %w", line, err)
		}
		for offset, task := range tasks {
			program := common
			program.Arguments, program.TaskCount, program.Index = slices.Concat(words[1:], common.Arguments[1:]), 1, common.Index+lineIndex
			replacer := strings.NewReplacer("%t", strconv.Itoa(task), "%o", strconv.Itoa(offset))
			for index, word := range words[1:] {
				program.Arguments[index] = replacer.Replace(word)
			}
			programs[task] = program
		}
	}
	if task := slices.IndexFunc(programs, func(program Program) bool { return program.TaskCount == 0 }); task >= 0 {
		return nil, fmt.Errorf("it has no program for task %d of %d", task, len(programs))
	}
	return programs, nil
}

// listLineTasks takes ranges such as "0-3,7", or "*" for the tasks that have no program yet.
func listLineTasks(ranges string, programs []Program) (tasks []int, err error) {
	if ranges == "*" {
		for task, program := range programs {
			if program.TaskCount == 0 {
				tasks = append(tasks, task)
			}
		}
		return tasks, nil
	}
	numbers, err := hostlist.Expand("[" + ranges + "]")
	for _, number := range numbers {
		task, err := strconv.Atoi(number)
		if err != nil || task < 0 || task >= len(programs) || programs[task].TaskCount > 0 {
			return nil, fmt.Errorf("task %s has a program already, or is not among the step's %d", number, len(programs))
		}
		tasks = append(tasks, task)
	}
	return tasks, err
}
