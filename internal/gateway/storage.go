package gateway

import (
	"cmp"
	"errors"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/migrate/gatewaystore"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/protocol"
)

// openStorage sets the indexes, the importers and the archives of ledgers. The caller must call closeAll, also after an error.
func openStorage(options Options, ledgers *mirror.Options) (closeAll func() error, err error) {
	var closers []func() error
	closeAll = func() (err error) {
		for _, closeOne := range closers {
			err = errors.Join(err, closeOne())
		}
		return err
	}
	network, route := options.Network, identifyNetwork(options.Network)
	// An earlier release's database is opened first, so that the directory of another network stays unchanged.
	for position, ledger := range network.Ledgers {
		old, err := gatewaystore.Open(vfs.Default, filepath.Join(options.Directory, ledger.ID), route.NetworkID, options.Logger)
		if err != nil {
			return closeAll, err
		}
		if old != nil {
			options.Logger.Info("exporting the database of an earlier release to the archive", "ledger", ledger.ID)
			closers = append(closers, old.Close)
			ledgers.ImportHistory[position] = old.Export
		}
	}
	ledgers.Indexes, err = index.OpenPair(index.Options{
		Filesystem: cmp.Or(options.filesystem, vfs.Default), Directory: options.Directory, Route: route,
		NetworkID: network.NetworkID, GenesisVersion: network.GenesisVersion, Logger: options.Logger,
	})
	if err != nil {
		return closeAll, err
	}
	closers = append(closers, ledgers.Indexes[0].Close, ledgers.Indexes[1].Close)
	// With upstreams, the operator has chosen which gateways to use.
	if len(options.Upstreams) > 0 || len(network.Gateways) == 0 {
		return closeAll, nil
	}
	listed, err := chain.New(selectUpstreams(network, network.ListGatewayURLs()))
	if err != nil {
		return closeAll, err
	}
	closers = append(closers, func() error {
		listed.Close()
		return nil
	})
	for position, ledger := range listed.Ledgers() {
		for _, endpoint := range ledger.Endpoints() {
			ledgers.Archives[position] = append(ledgers.Archives[position], archive.NewHTTPSource(endpoint.URL+archive.EndpointPath, endpoint.HTTPClient))
		}
	}
	return closeAll, nil
}

// identifyNetwork returns what the index records of its network. The file of a network that started at
// version 1 gains its network ID only during the upgrade, which the index must survive, so its genesis time
// stands in.
func identifyNetwork(network *netconfig.Network) protocol.Route {
	route := protocol.Route{NetworkID: network.NetworkID, SourceID: network.Ledgers[0].ID, DestinationID: network.Ledgers[1].ID}
	if network.GenesisVersion < protocol.Version2 {
		route.NetworkID = protocol.HashBytes(network.GenesisTime.UTC().AppendFormat(nil, time.RFC3339Nano))
	}
	return route
}
