package step

import (
	"bytes"
	"io"
	"os"
	"sync"

	"github.com/gang-cluster/gang/internal/host/step/launcher"
)

// maxLineBytes bounds what line buffering holds back.
const maxLineBytes = 1 << 20

// outputStream passes one stream of one task on.
type outputStream struct {
	destination    io.Writer
	label          string
	isLineBuffered bool
	// endsLastLine adds a missing newline at the end, so that another label does not follow in the same line.
	endsLastLine bool
	pending      []byte
	// isInLine is set if the last byte written was no newline.
	isInLine bool
}

func (o *outputStream) write(data []byte) error {
	o.pending = append(o.pending, data...)
	if !o.isLineBuffered || len(o.pending) >= maxLineBytes {
		return o.writePrefix(len(o.pending))
	}
	return o.writePrefix(bytes.LastIndexByte(o.pending, '\n') + 1)
}

// flush follows the last write.
func (o *outputStream) flush() error {
	if o.endsLastLine && o.label != "" && (len(o.pending) > 0 || o.isInLine) {
		o.pending = append(o.pending, '\n')
	}
	return o.writePrefix(len(o.pending))
}

func (o *outputStream) writePrefix(length int) error {
	if length == 0 {
		return nil
	}
	text := o.pending[:length]
	if o.label != "" {
		text = nil
		for line := range bytes.Lines(o.pending[:length]) {
			if !o.isInLine {
				text = append(text, o.label...)
			}
			text, o.isInLine = append(text, line...), line[len(line)-1] != '\n'
		}
	}
	_, err := o.destination.Write(text)
	o.pending = append(o.pending[:0], o.pending[length:]...)
	return err
}

// openOutputs returns the streams of each task, and the files that it has opened, also after an error.
func (s *placedStep) openOutputs(standardStreams [3]*os.File) (streams [][2]*outputStream, files map[string]*os.File, err error) {
	flags := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if !s.AppendsOutput {
		flags |= os.O_TRUNC
	}
	streams, files = make([][2]*outputStream, len(s.TaskSlots)), map[string]*os.File{}
	for rank := range streams {
		for index, stream := range s.Streams {
			destination := standardStreams[stream.Descriptor]
			if path := s.expandPattern(stream.Path, rank); path != "" {
				if files[path] == nil {
					if files[path], err = os.OpenFile(path, flags, 0o666); err != nil {
						return nil, files, err
					}
				}
				destination = files[path]
			}
			streams[rank][index] = &outputStream{
				destination: destination, label: s.expandPattern(stream.Label, rank), isLineBuffered: s.IsLineBuffered || stream.Label != "",
				endsLastLine: s.Dialect == launcher.Slurm,
			}
		}
	}
	return streams, files, nil
}

// listSlotOutputs keeps the tasks of an srun outside a job apart in the job's log. Its client matches a replay with what
// it has printed by the position in each slot's stream, and the launcher would merge the tasks in another order.
func (s *placedStep) listSlotOutputs(rank int) (outputs []slotOutput) {
	if !s.allocation.IsFromSrun || s.StepNumber > 0 {
		return nil
	}
	for _, stream := range s.Streams {
		var output slotOutput
		if stream.Path == "" {
			output = slotOutput{Descriptor: stream.Descriptor, Label: s.expandPattern(stream.Label, rank), IsLineBuffered: s.IsLineBuffered || stream.Label != ""}
		}
		outputs = append(outputs, output)
	}
	return outputs
}

// openSlotOutput returns nil unless the task's stream with this index goes to its slot.
func (s *taskSpec) openSlotOutput(index int) *outputStream {
	if index >= len(s.SlotOutputs) || s.SlotOutputs[index].Descriptor == 0 {
		return nil
	}
	output := s.SlotOutputs[index]
	return &outputStream{destination: [...]*os.File{1: os.Stdout, 2: os.Stderr}[output.Descriptor], label: output.Label, isLineBuffered: output.IsLineBuffered, endsLastLine: true}
}

// inputChunk is a part of standard input. Each task follows the list at its own pace, so one that
// does not read blocks no other.
type inputChunk struct {
	data []byte
	// readNext returns nil at the end.
	readNext func() *inputChunk
}

// newInputChunk returns a chunk whose successors come from source.
func newInputChunk(data []byte, source io.Reader) *inputChunk {
	return &inputChunk{data: data, readNext: sync.OnceValue(func() *inputChunk {
		buffer := make([]byte, pipeBytes)
		count, _ := io.ReadAtLeast(source, buffer, 1) // A closed descriptor is an empty input.
		if count == 0 {
			return nil
		}
		return newInputChunk(bytes.Clone(buffer[:count]), source)
	})}
}
