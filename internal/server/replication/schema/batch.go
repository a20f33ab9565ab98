package schema

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// commandTag is the one-byte tag of Batch.commands.
const commandTag = 1<<3 | byte(protowire.BytesType)

// SplitBatch returns the commands of an encoded [Batch]. Unlike the generated
// decoder it copies none: they share memory with encoded.
func SplitBatch(encoded []byte) ([][]byte, error) {
	var commands [][]byte
	for len(encoded) > 0 {
		command, size := protowire.ConsumeBytes(encoded[1:])
		if encoded[0] != commandTag || size < 0 {
			return nil, fmt.Errorf("command %d of the batch is malformed", len(commands))
		}
		commands, encoded = append(commands, command), encoded[1+size:]
	}
	return commands, nil
}
