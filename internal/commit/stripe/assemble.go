package stripe

import "navarretrust.example/tilelog/internal/commit/protocol/protocolpb"

// takenWord has the fragments of a code word that have arrived.
type takenWord struct {
	codeWord
	contents [][]byte
}

// assembleRequest returns request with blocks instead of parts. taken begins with
// an element for each of its fragments, and remaining is the rest, also after an error.
func assembleRequest(request *protocolpb.Request, taken []takenWord) (_ *protocolpb.Request, remaining []takenWord, err error) {
	operation := request.GetAppend()
	if len(operation.GetParts()) == 0 {
		return request, taken, nil
	}
	length, remaining := 0, taken
	for _, part := range operation.Parts {
		if length += len(part.GetBlocks()); part.GetFragment() != nil {
			length, remaining = length+remaining[0].length, remaining[1:]
		}
	}
	blocks := make([]byte, 0, length)
	for _, part := range operation.Parts {
		if part.GetFragment() == nil {
			blocks = append(blocks, part.GetBlocks()...)
			continue
		}
		if blocks, err = taken[0].appendBlocks(blocks, taken[0].contents); err != nil {
			return nil, remaining, err
		}
		taken = taken[1:]
	}
	chunk := &protocolpb.Chunk{Start: operation.Chunk.GetStart(), Issuers: operation.Chunk.GetIssuers(), Blocks: blocks}
	assembled := &protocolpb.Request_Append{Append: &protocolpb.Append{Epoch: operation.Epoch, Chunk: chunk, Head: operation.Head}}
	return &protocolpb.Request{Shard: request.Shard, BootId: request.BootId, Operation: assembled}, remaining, nil
}
