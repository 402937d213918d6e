//go:build !amd64 || purego

package batchhash

func newKernel(int) kernel { return nil }
