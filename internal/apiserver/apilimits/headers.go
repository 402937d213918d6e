package apilimits

// UpstreamFailedHeader accompanies the out_of_range of a gateway of release 0.3.0 while an upstream endpoint that may have the block fails.
const UpstreamFailedHeader = "Proofrelay-Upstream-Failed"
