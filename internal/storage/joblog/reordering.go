package joblog

import (
	"bytes"
	"cmp"
	"hash/crc64"
	"iter"
	"slices"
	"strings"
)

// The stream of a job script merges those of its steps' tasks, in another order in each replay. So its lines are matched by their
// contents. A line whose text was printed with other numbers is a revision or another task's line. It is withheld, and is printed
// once the line that it seemed to revise has come too. See journal/bug-script-pipe-loses-and-repeats-lines.md.

const digits, numberSeparators = "0123456789", ".:-/"

// lineIdentity has the checksums of one line, with and without its numbers. The latter includes the result of findTaskNumber.
type lineIdentity struct {
	checksum, textChecksum uint64
	// integerChecksum covers the text and the integers. It is 0 for a line without one.
	integerChecksum uint64
}

func identifyLine(line []byte) lineIdentity {
	identity := lineIdentity{checksum: crc64.Checksum(line, checksumTable), textChecksum: crc64.Checksum(findTaskNumber(line), checksumTable)}
	for text := range bytes.FieldsFuncSeq(line, isNumberOrPadding) {
		identity.textChecksum = crc64.Update(identity.textChecksum, checksumTable, text)
	}
	for number := range listNumbers(line) {
		if !bytes.ContainsAny(number, numberSeparators) {
			identity.integerChecksum = crc64.Update(cmp.Or(identity.integerChecksum, identity.textChecksum)+1, checksumTable, number)
		}
	}
	return identity
}

// listNumbers yields a date, a time of day and a fraction each as one number, which includes numberSeparators.
func listNumbers(line []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for field := range bytes.FieldsFuncSeq(line, func(character rune) bool { return !strings.ContainsRune(digits+numberSeparators, character) }) {
			if number := bytes.Trim(field, numberSeparators); len(number) > 0 && !yield(number) {
				return
			}
		}
	}
}

// findTaskNumber returns the number by which a task probably labels line, or nil. It is the first short integer that another number
// follows.
func findTaskNumber(line []byte) []byte {
	const maxDigitCount = 4
	var candidate []byte
	for number := range listNumbers(line) {
		switch {
		case candidate != nil:
			return candidate
		case len(number) <= maxDigitCount && !bytes.ContainsAny(number, numberSeparators):
			candidate = number
		}
	}
	return nil
}

type numberedLine struct {
	number uint64
	data   []byte
}

// reordering is the difference between the printed lines and those of the newest reading. Its zero value is none.
type reordering struct {
	// surplus counts the printed lines that the reading lacks so far, and surplusByText sums that by textChecksum.
	surplus       map[lineIdentity]int
	surplusByText map[uint64]int
	// surplusByIntegers counts those of them that no line has revised, by integerChecksum.
	surplusByIntegers map[uint64]int
	// textByNumber has the textChecksum of each line that was rolled back, until a line of the reading has another.
	textByNumber map[uint64]uint64
	// withheld has, by textChecksum, at most as many lines as surplusByText.
	withheld map[uint64][]numberedLine
	// tail has the last exactTailLineCount lines of the reading, while there is a surplus.
	tail []numberedLine
}

// rollBack takes the mark of a line that the reading had and has no longer.
func (r *reordering) rollBack(mark position, identity lineIdentity) {
	if r.surplus == nil {
		r.surplus, r.surplusByText, r.withheld = map[lineIdentity]int{}, map[uint64]int{}, map[uint64][]numberedLine{}
		r.surplusByIntegers, r.textByNumber = map[uint64]int{}, map[uint64]uint64{}
	}
	r.textByNumber[mark.line] = identity.textChecksum
	isMarked := func(line numberedLine) bool { return line.number == mark.line }
	r.tail = slices.DeleteFunc(r.tail, isMarked)
	lines := r.withheld[identity.textChecksum]
	if last := len(lines) - 1; last >= 0 && isMarked(lines[last]) {
		r.withheld[identity.textChecksum] = lines[:last]
		return
	}
	r.surplus[identity]++
	r.surplusByText[identity.textChecksum]++
	r.surplusByIntegers[identity.integerChecksum]++
}

// selectLine returns what to print for the next line of the reading, which may be nothing.
func (r *reordering) selectLine(line numberedLine, reportRevision func([]byte)) []byte {
	if len(r.surplus) == 0 {
		return line.data
	}
	line.data = bytes.Clone(line.data)
	r.tail = append(r.tail[max(len(r.tail)+1-exactTailLineCount, 0):], line)
	identity := identifyLine(line.data)
	text := identity.textChecksum
	formerText, isInStep := r.textByNumber[line.number]
	if isInStep = isInStep && formerText == text; !isInStep {
		clear(r.textByNumber)
	}
	// Once the replay is out of step, only equal integers tell a revision from a new line of the same text.
	hasEqualIntegers := identity.integerChecksum != 0 && r.surplusByIntegers[identity.integerChecksum] > 0
	if hasEqualIntegers {
		r.surplusByIntegers[identity.integerChecksum]--
	}
	switch {
	case r.surplus[identity] > 0:
		if r.surplus[identity]--; r.surplus[identity] == 0 {
			delete(r.surplus, identity)
		}
		r.surplusByText[text]--
	case (isInStep || hasEqualIntegers) && len(r.withheld[text]) < r.surplusByText[text]:
		r.withheld[text] = append(r.withheld[text], line)
		reportRevision(line.data)
		return nil
	default:
		return line.data
	}
	if lines := r.withheld[text]; len(lines) > r.surplusByText[text] {
		r.withheld[text] = lines[1:]
		return lines[0].data
	}
	return nil
}

// finish returns the last lines of the final reading if one of them is withheld, or if a printed line has no counterpart at all.
func (r *reordering) finish() (end []byte, hasDiverged bool) {
	for text, count := range r.surplusByText {
		hasDiverged = hasDiverged || count > len(r.withheld[text])
	}
	for _, line := range r.tail {
		isWithheld := func(other numberedLine) bool { return other.number == line.number }
		if hasDiverged = hasDiverged || slices.ContainsFunc(r.withheld[identifyLine(line.data).textChecksum], isWithheld); hasDiverged {
			end = append(end, line.data...)
		}
	}
	*r = reordering{}
	return end, hasDiverged
}
