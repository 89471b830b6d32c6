package unwind

import (
	"bytes"
	"encoding/binary"
	"sort"
	"strings"
)

const (
	maxRecordBytes     = 1 << 16
	maxRememberedCount = 64
	// Linkers write every pointer of .eh_frame_hdr and .eh_frame as 4 signed bytes, relative to the table or to itself.
	encodingUnsigned32, encodingSelfRelative32, encodingTableRelative32 = 0x03, 0x1b, 0x3b
)

type ruleKind int

const (
	unchanged ruleKind = iota
	// savedAtOffset is relative to the frame's canonical address.
	savedAtOffset
	savedAtExpression
	sumOfRegister
)

// rule says where the caller's value of a register is.
type rule struct {
	kind       ruleKind
	register   uint64
	offset     int64
	expression []byte
}

// frameRules is the row of DWARF's call frame table for one instruction.
type frameRules struct {
	frameAddress  rule
	registers     [registerCount]rule
	isSignalFrame bool
}

// decoder consumes data. Past its end it returns zeros and sets hasFailed.
type decoder struct {
	data      []byte
	hasFailed bool
}

func (d *decoder) readBytes(count uint64) []byte {
	if count > uint64(len(d.data)) {
		d.hasFailed, count = true, uint64(len(d.data))
	}
	result := d.data[:count]
	d.data = d.data[count:]
	return result
}

func (d *decoder) readFixed(byteCount uint64) uint64 {
	var value [8]byte
	copy(value[:], d.readBytes(byteCount))
	return binary.LittleEndian.Uint64(value[:])
}

func (d *decoder) readByte() byte { return byte(d.readFixed(1)) }

func (d *decoder) readUnsigned() uint64 {
	value, length := binary.Uvarint(d.data)
	d.hasFailed = d.hasFailed || length <= 0
	d.readBytes(uint64(max(length, 1)))
	return value
}

func (d *decoder) readSigned() int64 {
	remainingBytes := len(d.data)
	value := d.readUnsigned()
	unusedBits := max(64-7*(remainingBytes-len(d.data)), 0)
	return int64(value<<unusedBits) >> unusedBits
}

// readRecord returns the bytes after the length of a common information entry or a frame description entry.
func (p Process) readRecord(address uint64) *decoder {
	var length uint32
	if !p.readValue(address, &length) || length > maxRecordBytes {
		return &decoder{hasFailed: true}
	}
	data := make([]byte, length)
	return &decoder{data: data, hasFailed: !p.readValue(address+4, data)}
}

// findDescription returns the address of the last frame description entry that starts at or before address.
func (p Process) findDescription(tableAddress, address uint64) (uint64, bool) {
	var header struct {
		Encodings [4]byte
		_         int32
		Count     uint32
	}
	if !p.readValue(tableAddress, &header) || header.Encodings != [4]byte{1, encodingSelfRelative32, encodingUnsigned32, encodingTableRelative32} {
		return 0, false
	}
	readEntry := func(index int) (start, description uint64) {
		var entry [2]int32
		p.readValue(tableAddress+uint64(binary.Size(header)+index*binary.Size(entry)), &entry)
		return tableAddress + uint64(entry[0]), tableAddress + uint64(entry[1])
	}
	index := sort.Search(int(header.Count), func(index int) bool {
		start, _ := readEntry(index)
		return start > address
	})
	_, description := readEntry(index - 1)
	return description, index > 0
}

func (p Process) findRules(tableAddress, address uint64) (frameRules, bool) {
	descriptionAddress, isFound := p.findDescription(tableAddress, address)
	if !isFound {
		return frameRules{}, false
	}
	description := p.readRecord(descriptionAddress)
	common := p.readRecord(descriptionAddress + 4 - description.readFixed(4))
	start := descriptionAddress + 8 + uint64(int32(description.readFixed(4)))
	if address-start >= description.readFixed(4) {
		return frameRules{}, false
	}
	common.readBytes(5) // The entry's ID and version.
	augmentation := string(common.readBytes(uint64(bytes.IndexByte(common.data, 0) + 1)))
	program := ruleProgram{location: start, target: address, codeFactor: common.readUnsigned(), dataFactor: common.readSigned()}
	common.readUnsigned() // The register of the return address.
	if strings.HasPrefix(augmentation, "z") {
		common.readBytes(common.readUnsigned())
		description.readBytes(description.readUnsigned())
	}
	program.current.isSignalFrame = strings.Contains(augmentation, "S")
	program.execute(common)
	program.initial = program.current
	program.execute(description)
	return program.current, !common.hasFailed && !description.hasFailed
}

// ruleProgram executes call frame instructions (DWARF 5, section 6.4.2) until location has passed target.
type ruleProgram struct {
	location, target, codeFactor uint64
	dataFactor                   int64
	current, initial             frameRules
	remembered                   []frameRules
}

const (
	// These three have an operand in their low 6 bits.
	instructionAdvance, instructionOffset, instructionRestore, operandMask = 0x40, 0x80, 0xc0, 0x3f

	instructionNone                 = 0x00
	instructionAdvance1             = 0x02
	instructionAdvance2             = 0x03
	instructionAdvance4             = 0x04
	instructionOffsetExtended       = 0x05
	instructionRestoreExtended      = 0x06
	instructionUndefined            = 0x07
	instructionSameValue            = 0x08
	instructionRegister             = 0x09
	instructionRememberState        = 0x0a
	instructionRestoreState         = 0x0b
	instructionDefineFrame          = 0x0c
	instructionDefineFrameRegister  = 0x0d
	instructionDefineFrameOffset    = 0x0e
	instructionFrameExpression      = 0x0f
	instructionExpression           = 0x10
	instructionOffsetExtendedSigned = 0x11
	instructionArgumentsSize        = 0x2e
)

func (r *ruleProgram) setRule(number uint64, value rule) {
	if number < registerCount {
		r.current.registers[number] = value
	}
}

func (r *ruleProgram) restoreRule(number uint64) {
	r.setRule(number, r.initial.registers[number%registerCount])
}

func (r *ruleProgram) execute(d *decoder) {
	for len(d.data) > 0 && !d.hasFailed && r.location <= r.target {
		instruction := d.readByte()
		switch operand := uint64(instruction & operandMask); instruction &^ operandMask {
		case instructionAdvance:
			r.location += operand * r.codeFactor
		case instructionOffset:
			r.setRule(operand, rule{kind: savedAtOffset, offset: int64(d.readUnsigned()) * r.dataFactor})
		case instructionRestore:
			r.restoreRule(operand)
		default:
			r.executeExtended(instruction, d)
		}
	}
}

func (r *ruleProgram) executeExtended(instruction byte, d *decoder) {
	switch frame := &r.current.frameAddress; instruction {
	case instructionNone:
	case instructionAdvance1, instructionAdvance2, instructionAdvance4:
		r.location += d.readFixed(1<<(instruction-instructionAdvance1)) * r.codeFactor
	case instructionOffsetExtended:
		r.setRule(d.readUnsigned(), rule{kind: savedAtOffset, offset: int64(d.readUnsigned()) * r.dataFactor})
	case instructionOffsetExtendedSigned:
		r.setRule(d.readUnsigned(), rule{kind: savedAtOffset, offset: d.readSigned() * r.dataFactor})
	case instructionRestoreExtended:
		r.restoreRule(d.readUnsigned())
	case instructionUndefined, instructionSameValue:
		r.setRule(d.readUnsigned(), rule{})
	case instructionRegister:
		r.setRule(d.readUnsigned(), rule{kind: sumOfRegister, register: d.readUnsigned()})
	case instructionExpression:
		r.setRule(d.readUnsigned(), rule{kind: savedAtExpression, expression: d.readBytes(d.readUnsigned())})
	case instructionRememberState:
		r.remembered = append(r.remembered, r.current)
		d.hasFailed = len(r.remembered) > maxRememberedCount
	case instructionRestoreState:
		if d.hasFailed = len(r.remembered) == 0; !d.hasFailed {
			r.current, r.remembered = r.remembered[len(r.remembered)-1], r.remembered[:len(r.remembered)-1]
		}
	case instructionDefineFrame:
		*frame = rule{kind: sumOfRegister, register: d.readUnsigned(), offset: int64(d.readUnsigned())}
	case instructionDefineFrameRegister:
		frame.kind, frame.register = sumOfRegister, d.readUnsigned()
	case instructionDefineFrameOffset:
		frame.offset = int64(d.readUnsigned())
	case instructionFrameExpression:
		frame.kind, frame.expression = savedAtExpression, d.readBytes(d.readUnsigned())
	case instructionArgumentsSize:
		d.readUnsigned()
	default:
		d.hasFailed = true
	}
}
