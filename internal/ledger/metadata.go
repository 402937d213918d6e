package ledger

import (
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxMetadataSize exceeds the encoding with the most denoms, validators and verified heights.
const maxMetadataSize = 512 << 10

// governed is the state that only governance operations change.
type governed struct {
	// validators is the latest set that governance chose. Consensus adopts it two blocks later.
	validators         protocol.ValidatorSet
	governanceSequence uint64
	table              *parameterTable
	// scheduledUpgrade is zero unless it names a block after the next.
	scheduledUpgrade Upgrade
	recoveryID       protocol.Hash
}

// metadata is the part of the state that is small enough to copy and rehash in every block.
type metadata struct {
	parameters *Parameters
	height     uint64
	// active is the version of the next block, and its first height.
	active Upgrade
	// version2Height is the ActivationHeight of this block's trailer. A snapshot takes it from there, so the
	// encoding omits it.
	version2Height uint64
	governed
	client      *counterparty.Client
	denomStates []denomState // by denom index

	setChainHash protocol.Hash
	// changedValidators means that this block changed the set, so the next header hands over to it.
	changedValidators bool
}

func (m *metadata) encode() []byte {
	buffer := protocol.AppendUvarint(append([]byte(nil), m.parameters.genesisHash[:]...), m.height)
	buffer = protocol.AppendUvarint(protocol.AppendValidatorSet(buffer, m.validators), m.governanceSequence)
	buffer = counterparty.AppendClient(buffer, m.client)
	for index := range m.parameters.view.Host.Denoms {
		buffer = protocol.AppendAmount(buffer, m.denomStates[index].nativeSupply)
	}
	if m.hasVersion1Encoding() {
		return buffer
	}
	return m.appendVersion2Fields(buffer)
}

func (m *metadata) appendVersion2Fields(buffer []byte) []byte {
	buffer = append(buffer, m.parameters.NetworkID[:]...)
	buffer = protocol.AppendUpgrade(protocol.AppendUpgrade(buffer, m.active), m.scheduledUpgrade)
	buffer = append(append(buffer, m.recoveryID[:]...), m.setChainHash[:]...)
	buffer = counterparty.AppendVersion2Fields(protocol.AppendBool(buffer, m.changedValidators), m.client)
	buffer = protocol.AppendBytes(buffer, m.table.Encode())
	for index := range m.denomStates {
		state := &m.denomStates[index]
		for _, amount := range state.listAmounts() {
			buffer = protocol.AppendAmount(buffer, *amount)
		}
		buffer = protocol.AppendUvarint(buffer, state.flow.startHeight)
		buffer = protocol.AppendUvarint(buffer, uint64(len(state.feeRemainders)))
		for _, remainder := range state.feeRemainders {
			buffer = protocol.AppendUvarint(buffer, remainder)
		}
	}
	return buffer
}

func (s *denomState) listAmounts() []*protocol.Amount {
	return []*protocol.Amount{&s.nativeSupply, &s.flow.sent, &s.flow.credited, &s.flow.acknowledged}
}

func decodeMetadata(parameters *Parameters, encoded []byte) (metadata, error) {
	reader := protocol.NewReader(encoded)
	if genesisHash := reader.ReadHash("genesis_hash"); genesisHash != parameters.genesisHash {
		reader.Failf("genesis_hash", "is %s, expected %s for ledger %s", genesisHash, parameters.genesisHash, parameters.LedgerID)
	}
	decoded := newGenesisMetadata(parameters)
	decoded.height = reader.ReadUvarint("height")
	decoded.validators = reader.ReadValidatorSet("validators")
	decoded.governanceSequence = reader.ReadUvarint("governance_sequence")
	decoded.client = counterparty.ReadClient(reader)
	for index := range parameters.view.Host.Denoms {
		decoded.denomStates[index].nativeSupply = reader.ReadAmount("native_supply")
	}
	if reader.Len() > 0 {
		decoded.readVersion2Fields(reader)
	}
	if reader.Err() == nil && string(decoded.encode()) != string(encoded) {
		reader.Failf("metadata", "encoding is not canonical")
	}
	return decoded, reader.Finish()
}

func (m *metadata) readVersion2Fields(reader *protocol.Reader) {
	if networkID := reader.ReadHash("network_id"); networkID != m.parameters.NetworkID {
		reader.Failf("network_id", "is %s, but the genesis has %s", networkID, m.parameters.NetworkID)
	}
	m.active = reader.ReadUpgrade()
	m.scheduledUpgrade = reader.ReadUpgrade()
	m.recoveryID = reader.ReadHash("recovery_id")
	m.setChainHash = reader.ReadHash("set_chain_hash")
	m.changedValidators = reader.ReadBool("changed_validators")
	counterparty.ReadVersion2Fields(reader, m.client)
	parameters, err := protocol.DecodeLedgerParameters(reader.ReadBytes("parameters", maxMetadataSize))
	if err != nil || len(parameters.Denoms) < len(m.denomStates) {
		reader.Failf("parameters", "are malformed or lack one of the %d denoms of the genesis", len(m.denomStates))
		return
	}
	m.table = newParameterTable(m.parameters.Outbound(), *parameters)
	m.denomStates = make([]denomState, len(parameters.Denoms))
	for index := range m.denomStates {
		state := &m.denomStates[index]
		for _, amount := range state.listAmounts() {
			*amount = reader.ReadAmount("denom_state")
		}
		state.flow.startHeight = reader.ReadUvarint("window_start_height")
		for range reader.ReadCount("fee_remainders", len(m.validators)) {
			state.feeRemainders = append(state.feeRemainders, reader.ReadUvarint("fee_remainders"))
		}
	}
}
