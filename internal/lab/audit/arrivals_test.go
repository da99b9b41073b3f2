package audit_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/moduletest"
	"github.com/vanterra/mist/internal/testutil/overlaytest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

const (
	tryCount = 200
	// maxHitCount is exceeded by chance, which gives 6.25 hits in tryCount tries, about once in 50,000 times.
	maxHitCount = 19
)

var maxOwnAttachments = flag.Int("own-attachments", 6, "most attachments that the caller makes at each portal before each wake")

func scoreArrivals(t *testing.T, routers *cluster.Cluster) []audit.ArrivalScore {
	scores, err := audit.CheckArrivals(t.Context(), routers.Manifest, audit.ArrivalOptions{TryCount: tryCount, MaxOwnAttachments: *maxOwnAttachments})
	require.NoError(t, err)
	require.Len(t, scores, 2)
	for _, score := range scores {
		t.Log(score)
	}
	return scores
}

func TestCallerFindsAWokenPhoneOnlyByChance(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	for _, isLoaded := range []bool{false, true} {
		t.Run(fmt.Sprint("under load: ", isLoaded), func(t *testing.T) {
			t.Parallel()
			routers := clustertest.Start(t, cluster.Options{PushServices: []string{pushtest.Start(t).URL}})
			if isLoaded {
				startLoad(t, routers)
			}
			for _, score := range scoreArrivals(t, routers) {
				require.Empty(t, score.Findings)
				require.Greater(t, score.TryCount, tryCount*9/10, "a dump misses only the sockets that are being renewed")
				require.LessOrEqual(t, score.HitCount, maxHitCount)
			}
		})
	}
}

func TestTableInOrderOfArrivalIsFound(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	executable := overlaytest.BuildBinary(t, []overlaytest.Patch{{
		Package: "portal", Function: "newTable", Replacement: moduletest.GetPath(t, "internal/lab/audit/testdata/orderedtable/table.go"),
	}, {
		// The planted table shows its indexes only in the delivery IDs that it draws.
		Package: "portal", Function: "assignDelivery", Statement: "if !isFresh && !hello.IsSuccessor { return p.attachments.drawDelivery() }",
	}})
	routers := clustertest.Start(t, cluster.Options{Executable: executable, PushServices: []string{pushtest.Start(t).URL}})
	require.Equal(t, []string{"portal memory: order of arrivals"}, listFindings(runCallAudit(t, runPhones(t, routers))))
	for _, score := range scoreArrivals(t, routers) {
		require.Greater(t, score.HitCount, tryCount/2)
	}
}

func TestDescriptorsInOrderOfArrivalAreFound(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	executable, _ := buildPlantedBinary(t, []overlaytest.Patch{
		{Package: "phonenet", Function: "insertConnection", Statement: `_ = crypt.NewRandom; crypt := planted.Sequence{}`},
	})
	result := runCallAudit(t, runPhones(t, clustertest.Start(t, cluster.Options{Executable: executable})))
	require.Equal(t, []string{"portal memory: order of arrivals"}, listFindings(result))
	require.False(t, slices.ContainsFunc(result.Findings, func(finding audit.Finding) bool { return !strings.Contains(finding.Example, "WebSocket") }), result.Findings)
}

func TestRetainedFirstPacketIsFound(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	executable, _ := buildPlantedBinary(t, []overlaytest.Patch{
		{Package: "portal", Function: "forwardEarlyFrame", Statement: `planted.Keep(append([]byte(nil), sealed...))`},
	})
	routers := clustertest.Start(t, cluster.Options{Executable: executable, PushServices: []string{pushtest.Start(t).URL}})
	scores, err := audit.CheckArrivals(t.Context(), routers.Manifest, audit.ArrivalOptions{TryCount: audit.CandidateCount, MaxOwnAttachments: 1})
	require.NoError(t, err)
	for _, score := range scores {
		require.True(t, slices.ContainsFunc(score.Findings, func(finding audit.Finding) bool { return strings.Contains(finding.Example, "first packet") }), score)
	}
}

// After one lighthouse group's key rotation or outage, such a record would list the phones of that group.
func TestRecordOfRegistrationsIsFound(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	executable, _ := buildPlantedBinary(t, []overlaytest.Patch{
		{Package: "portal", Function: "forwardUp", Statement: `if request.Class == wire.ClassRegister { planted.CountPacket(now, entry.endpoint.IP) }`},
	})
	result := runCallAudit(t, runPhones(t, clustertest.Start(t, cluster.Options{Executable: executable})))
	require.Contains(t, listFindings(result), "portal memory: order of arrivals")
}
