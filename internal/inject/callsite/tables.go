package callsite

import (
	"debug/elf"
	"encoding/binary"
	"slices"
)

// A Data is a section that may have jump tables.
type Data struct {
	Address uint64
	Bytes   []byte
}

// ReadData returns the sections in which compilers put them.
func ReadData(file *elf.File) (all []Data, _ error) {
	for _, name := range []string{".rodata", ".data.rel.ro"} {
		if section := file.Section(name); section != nil {
			data, err := section.Data()
			if err != nil {
				return nil, err
			}
			all = append(all, Data{section.Addr, data})
		}
	}
	return all, nil
}

// tableTargets marks whatever anything that looks like a jump table leads to. An entry
// is an address, or in position-independent code an offset from the start of its table.
func (t Text) tableTargets() []bool {
	targets, named := make([]bool, len(t.Code)+1), t.namedAddresses()
	for _, data := range t.Data {
		for at := int(-data.Address % 8); at+8 <= len(data.Bytes); at += 8 {
			mark(targets, int(binary.LittleEndian.Uint64(data.Bytes[at:])-t.Address))
		}
		end := data.Address + uint64(len(data.Bytes))
		for _, table := range slices.Backward(named) {
			if table < data.Address || table >= end {
				continue
			}
			for entry := table; entry+4 <= end; entry += 4 {
				offset := int32(binary.LittleEndian.Uint32(data.Bytes[entry-data.Address:]))
				target := table + uint64(offset) - t.Address
				if target >= uint64(len(t.Code)) {
					break
				}
				targets[target] = true
			}
			end = table // the one before ends here at the latest
		}
	}
	return targets
}

// namedAddresses returns, in order, those that anything which looks like a LEAQ offset(IP) loads, if a table could begin there.
func (t Text) namedAddresses() (named []uint64) {
	const size = 7
	for at := 0; at+size <= len(t.Code); at++ {
		if code := t.Code[at:]; code[1] == 0x8d && code[0]&0xfb == 0x48 && code[2]&0xc7 == 0x05 {
			if address := t.Address + uint64(at+size+int(int32(binary.LittleEndian.Uint32(code[3:])))); address%4 == 0 {
				named = append(named, address)
			}
		}
	}
	slices.Sort(named)
	return slices.Compact(named)
}
