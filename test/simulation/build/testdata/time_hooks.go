package time

import "runtime"

// bindVirtualProcess makes callback run in the process of the calling goroutine.
func bindVirtualProcess(callback func()) func() {
	process := runtime.GetVirtualProcess()
	if process == nil {
		return callback
	}
	return func() {
		runtime.SetVirtualProcess(process)
		process.WaitWhilePaused()
		callback()
	}
}
