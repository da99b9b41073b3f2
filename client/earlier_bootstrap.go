package client

import (
	"bytes"
	"encoding/pem"
	"slices"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// earlierBootstrapBlockType marks the files that a later one has replaced. They follow it in bootstrapFileName, the latest first,
	// and supply only portals.
	earlierBootstrapBlockType = "MIST EARLIER BOOTSTRAP"
	maxEarlierBootstrapCount  = 7
)

// encodeBootstrapRecord returns signed, which encodes bootstrap, and the files in record that have portals and are of its network.
func encodeBootstrapRecord(signed []byte, bootstrap *topology.Bootstrap, record []byte) []byte {
	block := pem.EncodeToMemory(&pem.Block{Type: topology.BootstrapBlockType, Bytes: signed})
	networkKeys, count := listNetworkKeys(bootstrap, signed), 0
	hasPortals := func(region topology.Region) bool { return len(region.Portals) > 0 }
	storedBlocks, _ := textfile.DecodeBlocks(record) // A new file also replaces a damaged record.
	for _, stored := range storedBlocks {
		earlier, err := topology.ParseBootstrap(stored.Bytes)
		if err == nil && count < maxEarlierBootstrapCount && !bytes.Equal(stored.Bytes, signed) &&
			slices.ContainsFunc(earlier.Regions, hasPortals) && topology.HasCommonKey(topology.ListSigners(stored.Bytes), networkKeys) {
			block, count = append(block, pem.EncodeToMemory(&pem.Block{Type: earlierBootstrapBlockType, Bytes: stored.Bytes})...), count+1
		}
	}
	return block
}

// parseEarlierBootstraps skips what is damaged.
func parseEarlierBootstraps(record []byte) (files []*topology.Bootstrap) {
	blocks, _ := textfile.DecodeBlocks(record)
	for _, block := range blocks {
		if block.Type != earlierBootstrapBlockType {
			continue
		}
		if earlier, err := topology.ParseBootstrap(block.Bytes); err == nil {
			files = append(files, earlier)
		}
	}
	return files
}
