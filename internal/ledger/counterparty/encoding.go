package counterparty

import "github.com/proofrelay/proofrelay/protocol"

// AppendClient appends the encoding of a pruned client, which is both hashed and stored in snapshots.
func AppendClient(buffer []byte, client *Client) []byte {
	buffer = protocol.AppendValidatorSet(buffer, client.validators)
	buffer = protocol.AppendBool(protocol.AppendUvarint(buffer, client.startHeight), client.frozen)
	buffer = protocol.AppendUvarint(buffer, uint64(len(client.roots)))
	for _, entry := range client.roots {
		buffer = append(protocol.AppendUvarint(buffer, entry.height), entry.root[:]...)
	}
	return buffer
}

// ReadClient reads the encoding of AppendClient. The result is undefined if reader has failed.
func ReadClient(reader *protocol.Reader) *Client {
	validators := reader.ReadValidatorSet("client_validators")
	if reader.Err() != nil || len(validators) == 0 {
		reader.Failf("client_validators", "is empty")
		return nil
	}
	client := NewClient(validators, reader.ReadUvarint("start_height"))
	client.frozen = reader.ReadBool("frozen")
	for range reader.ReadCount("roots", RetainedHeightCount) {
		client.roots = append(client.roots, verifiedRoot{height: reader.ReadUvarint("height"), root: reader.ReadHash("root")})
	}
	return client
}
