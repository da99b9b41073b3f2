package hotline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/hotline"
)

func TestInstanceIsSynchronizedOnlyAfterBothWholeTables(t *testing.T) {
	table, pending := queue.NewTable(), queue.Record{Callback: &queue.CallbackRecord{Key: 1000, Serial: 1000, Address: "member"}}
	for key := range hotline.Key(500) {
		table.Merge(queue.Record{Callback: &queue.CallbackRecord{Key: key, Serial: int64(key)}})
	}
	table.Merge(pending)
	h, sender, receiver := &Hotline{table: queue.NewTable(), progress: make(chan struct{})}, newReplica(table), new(replica)
	var received []queue.Record
	for len(received) < len(table.ListRecords()) {
		require.False(t, receiver.isSynchronized)
		_, err := h.storeBatch(t.Context(), receiver, sender.takeBatch(), true, func(records []queue.Record) { received = append(received, records...) })
		require.NoError(t, err)
	}
	require.True(t, receiver.isSynchronized)
	require.Equal(t, pending, received[0])
	_, err := h.storeBatch(t.Context(), receiver, sender.takeBatch(), false, nil)
	require.NoError(t, err)
	require.False(t, receiver.isSynchronized, "the other instance lacks a part of this one's table")
}

func TestBatchThatEndsTheCallConfirmsNothing(t *testing.T) {
	r := &replica{sentCount: 1}
	_, err := new(Hotline).storeBatch(t.Context(), r, []byte{batchEndsCall}, true, nil)
	require.Error(t, err)
	require.Zero(t, r.storedCount)
}

func TestReceiptNeedsTheKeyAndItsMember(t *testing.T) {
	own, record := &keys{1}, queue.CallbackRecord{Key: 1, Term: -2, Serial: 3, Address: "member"}
	receipt := own.sealReceipt(record)
	opened, isAuthentic := own.openReceipt(receipt, "member")
	require.True(t, isAuthentic)
	require.Equal(t, record, opened)
	requireRefusal := func(k *keys, receipt []byte, address string) {
		_, isAuthentic := k.openReceipt(receipt, address)
		require.False(t, isAuthentic)
	}
	requireRefusal(own, receipt, "stranger")
	requireRefusal(&keys{2}, receipt, "member")
	for index := range receipt {
		requireRefusal(own, receipt[:index], "member")
		receipt[index]++
		requireRefusal(own, receipt, "member")
		receipt[index]--
	}
}
