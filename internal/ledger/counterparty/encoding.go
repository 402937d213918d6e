package counterparty

import "github.com/proofrelay/proofrelay/protocol"

// AppendClient appends the version 1 fields of a pruned client, which are both hashed and stored in snapshots.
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
	client := new(Client).Recover(validators, reader.ReadUvarint("start_height"))
	client.frozen = reader.ReadBool("frozen")
	for range reader.ReadCount("roots", RetainedHeightCount) {
		client.roots = append(client.roots, verifiedRoot{
			height:  reader.ReadUvarint("height"),
			root:    reader.ReadHash("root"),
			version: protocol.Version1,
		})
	}
	return client
}

// AppendVersion2Fields appends the fields of client that AppendClient omits.
func AppendVersion2Fields(buffer []byte, client *Client) []byte {
	buffer = append(protocol.AppendUvarint(buffer, client.activationHeight), client.recoveryID[:]...)
	buffer = protocol.AppendUvarint(buffer, client.maxTransactionsPerSecond)
	for _, entry := range client.roots {
		buffer = protocol.AppendUvarint(buffer, uint64(entry.version))
	}
	return buffer
}

// ReadVersion2Fields reads the encoding of AppendVersion2Fields into client, a result of ReadClient.
func ReadVersion2Fields(reader *protocol.Reader, client *Client) {
	if reader.Err() != nil {
		return
	}
	client.activationHeight = reader.ReadUvarint("client_activation_height")
	client.recoveryID = reader.ReadHash("client_recovery_id")
	client.maxTransactionsPerSecond = reader.ReadUvarint("client_max_transactions_per_second")
	for index := range client.roots {
		client.roots[index].version = protocol.Version(reader.ReadUvarint("root_version"))
	}
}
