package client

import (
	"bytes"
	"cmp"
	"encoding/pem"
	"slices"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// earlierBootstrapBlockType marks the files that were installed before the current one. They follow it in bootstrapFileName, and supply
	// only portals and revocations.
	earlierBootstrapBlockType = "MIST EARLIER BOOTSTRAP"
	maxEarlierBootstrapCount  = 7
)

// encodeBootstrapRecord returns the bootstrap file in contents, and the files in record that have the highest versions among those which
// its authorities or their successors have signed.
func encodeBootstrapRecord(contents, record []byte) ([]byte, error) {
	block, err := extractBlock(contents, topology.BootstrapBlockType)
	if err != nil {
		return nil, err
	}
	signed, _ := pem.Decode(block)
	bootstrap, err := topology.ParseBootstrap(signed.Bytes)
	if err != nil {
		return nil, err
	}
	var earlierFiles []*topology.Bootstrap
	encodings := map[*topology.Bootstrap][]byte{}
	storedBlocks, _ := textfile.DecodeBlocks(record) // A new file also replaces a damaged record.
	for _, stored := range storedBlocks {
		if earlier, err := topology.VerifyBootstrap(stored.Bytes, bootstrap.Authorities); err == nil && !bytes.Equal(stored.Bytes, signed.Bytes) {
			earlierFiles, encodings[earlier] = append(earlierFiles, earlier), stored.Bytes
		}
	}
	slices.SortStableFunc(earlierFiles, func(a, b *topology.Bootstrap) int { return cmp.Compare(b.Version, a.Version) })
	for _, earlier := range earlierFiles[:min(len(earlierFiles), maxEarlierBootstrapCount)] {
		block = append(block, pem.EncodeToMemory(&pem.Block{Type: earlierBootstrapBlockType, Bytes: encodings[earlier]})...)
	}
	return block, nil
}

// parseEarlierBootstraps skips what is damaged.
func parseEarlierBootstraps(record []byte) (files []*topology.Bootstrap) {
	blocks, _ := textfile.DecodeBlocks(record)
	var recoveries []topology.Recovery
	for _, block := range blocks {
		file, err := topology.ParseBootstrap(block.Bytes)
		if err != nil {
			continue
		}
		if recoveries = append(recoveries, file.Recovery); block.Type == earlierBootstrapBlockType {
			files = append(files, file)
		}
	}
	for _, file := range files {
		for _, recovery := range recoveries {
			file.ApplyRecovery(recovery)
		}
	}
	return files
}
