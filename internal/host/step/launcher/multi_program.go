package launcher

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/gang-cluster/gang/internal/base/hostlist"
)

// readMultiProgramFile returns a program for each task of common, whose arguments are the file and what all commands end with.
func (c Caller) readMultiProgramFile(common Program) ([]Program, error) {
	lines, err := c.readLines(common.Arguments[0])
	if err != nil {
		return nil, err
	}
	programs := make([]Program, common.TaskCount)
	for lineIndex, line := range joinContinuedLines(lines) {
		words, isComplete := splitProgramLine(line, 0, 0)
		if !isComplete || len(words) < 2 {
			return nil, fmt.Errorf("line %q does not have the form TASKS PROGRAM [ARGUMENT...]", line)
		}
		tasks, err := listLineTasks(words[0], programs)
		if err != nil {
			return nil, fmt.Errorf("line %q: %w", line, err)
		}
		for offset, task := range tasks {
			program := common
			words, _ = splitProgramLine(line, task, offset)
			program.Arguments, program.TaskCount, program.Index = slices.Concat(words[1:], common.Arguments[1:]), 1, common.Index+lineIndex
			programs[task] = program
		}
	}
	if task := slices.IndexFunc(programs, func(program Program) bool { return program.TaskCount == 0 }); task >= 0 {
		return nil, fmt.Errorf("it has no program for task %d of %d", task, len(programs))
	}
	return programs, nil
}

// joinContinuedLines appends the next line to one that ends with an odd number of backslashes.
func joinContinuedLines(lines []string) (joined []string) {
	prefix := ""
	for index, line := range lines {
		if backslashCount := len(line) - len(strings.TrimRight(line, `\`)); backslashCount%2 == 1 && index < len(lines)-1 {
			prefix += line[:len(line)-1] + " "
		} else {
			joined, prefix = append(joined, prefix+line), ""
		}
	}
	return joined
}

// splitProgramLine splits line at white space, and replaces %t and %o. Only single quotes and backslashes protect characters: a double quote is text.
func splitProgramLine(line string, task, offset int) (words []string, isComplete bool) {
	var word []byte
	isInWord, isQuoted := false, false
	for index := 0; index < len(line); index++ {
		character, rest := line[index], line[index+1:]
		switch {
		case character == '\'':
			isQuoted = !isQuoted
		case isQuoted:
			word = append(word, character)
		case character == ' ' || character == '\t':
			if isInWord {
				words, word, isInWord = append(words, string(word)), nil, false
			}
			continue
		case character == '\\' && rest != "":
			word, index = append(word, rest[0]), index+1
		case character == '%' && strings.HasPrefix(rest, "t"):
			word, index = strconv.AppendInt(word, int64(task), 10), index+1
		case character == '%' && strings.HasPrefix(rest, "o"):
			word, index = strconv.AppendInt(word, int64(offset), 10), index+1
		default:
			word = append(word, character)
		}
		isInWord = true
	}
	if isInWord {
		words = append(words, string(word))
	}
	return words, !isQuoted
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
