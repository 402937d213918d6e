package apilimits

// UpstreamFailedHeader accompanies a gateway's out_of_range for a block while an upstream endpoint that may have it fails.
const UpstreamFailedHeader = "Proofrelay-Upstream-Failed"
