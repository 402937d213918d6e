package runtime

// VirtualProcess is a group of goroutines that can be paused together. WaitWhilePaused may call time.Sleep, but must not allocate.
type VirtualProcess interface{ WaitWhilePaused() }

// CometBFT holds its mutex while it waits for a slot or a block body. The virtual clock must therefore advance while
// other goroutines wait for that mutex, which synctest does not allow, because a goroutine outside the bubble could hold it.
// The simulation runs nothing outside its one bubble.
func init() {
	isIdleInSynctest[waitReasonSyncMutexLock] = true
	isIdleInSynctest[waitReasonSyncRWMutexLock] = true
	isIdleInSynctest[waitReasonSyncRWMutexRLock] = true
}

// GetVirtualProcess returns the process of the calling goroutine, or nil.
func GetVirtualProcess() VirtualProcess { return getg().virtualProcess }

// SetVirtualProcess moves the calling goroutine to process.
func SetVirtualProcess(process VirtualProcess) { getg().virtualProcess = process }

// waitForVirtualProcess follows every wakeup of gp, except from the runtime's internal waits.
func waitForVirtualProcess(gp *g) {
	// The interrupted operation still needs gp.param and gp.waiting, which a garbage collection assist would overwrite.
	// acquirem prevents one during the only allocation of time.Sleep.
	if gp.timer == nil {
		mp := acquirem()
		gp.timer = &timer{isFake: true}
		gp.timer.init(goroutineReady, gp)
		releasem(mp)
	}
	gp.virtualProcess.WaitWhilePaused()
}
