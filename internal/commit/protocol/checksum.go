package protocol

import "hash/crc32"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the running CRC-32C of a log's serialized entries.
type Checksum uint32

// Extend returns the checksum after further entry bytes.
func (c Checksum) Extend(entries []byte) Checksum {
	return Checksum(crc32.Update(uint32(c), castagnoli, entries))
}
