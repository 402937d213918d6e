package netconfig

import (
	"fmt"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// GatewayKey pins the key with which all processes of one gateway operator sign confirmations.
type GatewayKey struct {
	// URL is any URL of the operator's entry in Network.Gateways. The key of an unlisted URL has no effect, so removing
	// an operator from that list also ends the trust in its key.
	URL       string             `toml:"url" required:"true"`
	PublicKey protocol.PublicKey `toml:"public_key" required:"true"`
}

// FindGatewayOperator returns the index of the entry of n.Gateways that lists url with any credentials, or -1.
func (n *Network) FindGatewayOperator(url string) int {
	return findOperator(n.parseOperatorURLs(), url)
}

// parseOperatorURLs returns ListGatewayOperators without credentials and trailing slashes.
func (n *Network) parseOperatorURLs() [][]string {
	operators := n.ListGatewayOperators()
	for _, urls := range operators {
		for index, listed := range urls {
			base, _ := baseurl.Parse(listed)
			urls[index] = base.Text
		}
	}
	return operators
}

func findOperator(operators [][]string, url string) int {
	sought, err := baseurl.Parse(url)
	isSameURL := func(listed string) bool { return err == nil && strings.EqualFold(listed, sought.Text) }
	return slices.IndexFunc(operators, func(urls []string) bool { return slices.ContainsFunc(urls, isSameURL) })
}

// MapOperatorKeys returns the index in n.Gateways of each key's operator.
func (n *Network) MapOperatorKeys() (map[protocol.PublicKey]int, error) {
	operatorIndexes := make(map[protocol.PublicKey]int)
	hasKey := make([]bool, len(n.Gateways))
	operators := n.parseOperatorURLs()
	for keyIndex, key := range n.GatewayKeys {
		index := findOperator(operators, key.URL)
		if index < 0 {
			continue
		}
		if _, isRepeated := operatorIndexes[key.PublicKey]; isRepeated || hasKey[index] {
			return nil, fmt.Errorf("gateway_keys[%d] repeats a public_key or an operator, expected one distinct key per entry of gateways", keyIndex)
		}
		operatorIndexes[key.PublicKey] = index
		hasKey[index] = true
	}
	return operatorIndexes, nil
}

// SelectUsableKeys returns the result of MapOperatorKeys, or nil if no gateway can relay a quorum. Without a network
// ID, a confirmation would not name its network.
func SelectUsableKeys(n *Network) map[protocol.PublicKey]int {
	operatorIndexes, err := n.MapOperatorKeys()
	if err != nil || n.NetworkID.IsZero() || !trust.CanRelayQuorum(len(n.Gateways), len(operatorIndexes)) {
		return nil
	}
	return operatorIndexes
}
