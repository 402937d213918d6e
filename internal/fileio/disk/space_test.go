package disk

import (
	"io"
	"log/slog"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/fileio/disk/disktest"
)

const megabyte = 1 << 20

func openLimitedDisk(t *testing.T, filesystem *disktest.LimitedFS) *Disk {
	d, err := Open(filesystem, "data", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	_, err = d.ListFiles("runs")
	require.NoError(t, err)
	return d
}

// newMegabyteWriter returns a function that writes count megabytes, and calls beforeWrite with the index of each.
func newMegabyteWriter(count int, beforeWrite func(index int)) func(io.Writer) error {
	return func(output io.Writer) error {
		for index := range count {
			beforeWrite(index)
			if _, err := output.Write(make([]byte, megabyte)); err != nil {
				return err
			}
		}
		return nil
	}
}

func TestDeferrableWriteLeavesTheReserve(t *testing.T) {
	filesystem := disktest.NewLimitedFS()
	d := openLimitedDisk(t, filesystem)
	defer func() { require.NoError(t, d.Close()) }()
	d.SetReserveBytes(40 * megabyte)
	writeFile := func(name string, count int, beforeWrite func(int)) error {
		return d.WriteDeferrableFile("runs/"+name, uint64(count)*megabyte, newMegabyteWriter(count, beforeWrite))
	}
	doNothing := func(int) {}

	filesystem.SetAvailableBytes(47 * megabyte)
	require.ErrorIs(t, writeFile("large", 8, func(int) { t.Error("a write that does not fit has started") }), ErrNoSpace)
	require.NoError(t, writeFile("first", 6, func(int) {
		require.ErrorIs(t, writeFile("concurrent", 4, doNothing), ErrNoSpace)
	}))

	filesystem.SetAvailableBytes(47 * megabyte)
	require.ErrorIs(t, writeFile("displaced", 6, func(index int) {
		if index == 3 {
			filesystem.SetAvailableBytes(39 * megabyte)
		}
	}), ErrNoSpace)

	filesystem.SetAvailableBytes(20 * megabyte)
	require.ErrorIs(t, writeFile("large", 2, doNothing), ErrNoSpace)
	require.NoError(t, writeFile("small", 1, doNothing))

	names, err := filesystem.List("data/runs")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"first", "small"}, names)
	require.Zero(t, d.space.claimedBytes)
}

func TestOpenSucceedsAfterAPageFileHasFilledTheDisk(t *testing.T) {
	filesystem := disktest.NewLimitedFS()
	d := openLimitedDisk(t, filesystem)
	filesystem.SetAvailableBytes(2 * megabyte)
	require.ErrorIs(t, d.WritePageFile("runs/large", newMegabyteWriter(3, func(int) {})), syscall.ENOSPC)
	require.ErrorIs(t, d.Close(), syscall.ENOSPC)
	require.NoError(t, openLimitedDisk(t, filesystem).Close())
}

func TestRefusedOpenKeepsTheFilesOfTheLockHolder(t *testing.T) {
	filesystem := disktest.NewLimitedFS()
	d := openLimitedDisk(t, filesystem)
	require.NoError(t, d.WritePageFile("runs/file", newMegabyteWriter(1, func(int) {
		_, err := Open(filesystem, "data", slog.New(slog.DiscardHandler))
		require.Error(t, err)
	})))
	require.NoError(t, d.Close())
}
