package deployment

import (
	"fmt"

	"github.com/proofrelay/proofrelay/internal/devnet"
)

// minGatewayThreads keeps the limits that a gateway derives from its cores at those of a small machine.
const minGatewayThreads = 4

// ShareThreads gives the gateways that have no cores of their own equal shares of coreCount as GOMAXPROCS. Each would
// otherwise assume the whole machine, and its idle threads would spin and collect garbage on the others' cores.
func ShareThreads(gateways []*devnet.Process, coreCount int) {
	for _, gateway := range gateways {
		threadCount := max((coreCount+len(gateways)-1)/len(gateways), minGatewayThreads)
		if len(gateway.Cores) == 0 && threadCount < coreCount {
			gateway.Environment = append(gateway.Environment, fmt.Sprint("GOMAXPROCS=", threadCount))
		}
	}
}
