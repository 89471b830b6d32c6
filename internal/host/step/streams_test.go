package step

import (
	"errors"
	"strings"
	"testing"
)

func TestLabeledLinesOfTwoTasksStayApart(t *testing.T) {
	var output strings.Builder
	for _, task := range [][2]string{{"0: ", "a\nb"}, {"1: ", "c\n"}, {"2: ", ""}, {"", "d"}} {
		stream := &outputStream{destination: &output, label: task[0], isLineBuffered: true, endsLastLine: true}
		if err := errors.Join(stream.write([]byte(task[1])), stream.flush()); err != nil {
			t.Fatal(err)
		}
	}
	if expected := "0: a\n0: b\n1: c\nd"; output.String() != expected {
		t.Errorf("the output is %q, expected %q", output.String(), expected)
	}
}
