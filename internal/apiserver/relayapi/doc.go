// Package relayapi has the parts of RelayService that validators and gateways share: the limits and metering of
// requests, their validation, and the classification of outcomes.
//
// Many relayers race to deliver the same messages, and reading a duplicate costs far more than looking up its key. A
// relayer therefore first offers the keys of its messages. The server answers for each key that the message is known,
// that it is missing, or that the relayer should ask again later because another one was just asked for it. Only then
// does the relayer upload. Package senders ranks the connections by how they have followed these answers.
//
// Invariants:
//   - An upload is charged to the budget at the HTTP level, before it is decoded.
//   - The length of every list in a request is checked before its elements are processed.
//   - An honest relayer never causes [StatusInvalid]. One that loses a race causes [StatusKnown] or
//     [StatusInapplicable].
package relayapi
