package byzantineload

// The kinds of proposals. Each is also the message of its log line.
const (
	// fullValidBlock has everything that an honest block would, and fills the rest of every limit.
	fullValidBlock = "full_valid_block"
	// fullInvalidBlock is a fullValidBlock with a wrong root, which shows only after all verification and execution.
	fullInvalidBlock = "full_invalid_block"
	// largestBlock has nearly the largest consensus encoding, and far more items than a block may have.
	largestBlock = "largest_block"
	// announcedValidBlock and announcedInvalidBlock announce their filler as early as possible.
	announcedValidBlock   = "announced_valid_block"
	announcedInvalidBlock = "announced_invalid_block"
	// tolerableInvalidBlock has the densest signatures in as many bytes as 2 cores accept unannounced.
	tolerableInvalidBlock = "tolerable_invalid_block"
	// withheldBodyBlock names bundles for which every request gets an oversized answer.
	withheldBodyBlock = "withheld_body_block"
	// emptyBlock is valid, and omits every transaction and relay message.
	emptyBlock = "empty_block"
)

// attack is the kinds that each Byzantine validator proposes in turn.
type attack struct {
	blockKinds []string
	// expectedLogText shows that the attack has reached an honest validator.
	expectedLogText string
}

var attacks = map[string]attack{
	"unannounced":       {[]string{fullValidBlock, fullInvalidBlock, largestBlock}, "neither pooled nor announced"},
	"announced_valid":   {[]string{announcedValidBlock}, fillerCommitted},
	"announced_invalid": {[]string{announcedInvalidBlock}, "but execution gives"},
	"tolerable_invalid": {[]string{tolerableInvalidBlock}, "but execution gives"},
	"withheld":          {[]string{withheldBodyBlock}, "body is unavailable"},
	"empty":             {[]string{emptyBlock}, "omits too much"},
}

const (
	fillerCommitted = "filler_committed"
	tolerableBytes  = 8 << 20
)
