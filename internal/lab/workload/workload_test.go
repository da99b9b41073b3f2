package workload

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	header  = "seed = 1\nphones = 100\n"
	minimal = header + "[[phase]]\nduration = \"60s\"\n"
)

func TestOmittedKeysTakeTheirDefaults(t *testing.T) {
	workload, err := Parse("w.toml", []byte(minimal+`
[[event]]
at = "20s"
action = "power_cut"
phones = 10
[[event]]
at = "30s"
action = "kill"
level = "each"`))
	require.NoError(t, err)
	require.Equal(t, &Workload{
		Seed:       1,
		Phones:     100,
		Population: Population{SameCountry: 0.5},
		Callee:     Callee{Answer: 0.7, Reject: 0.1, Ignore: 0.2, RingTime: 3 * time.Second, HoldTime: 20 * time.Second},
		Caller:     Caller{Cancel: 0.05, RedialDelay: 3 * time.Second, Timeout: 30 * time.Second, Description: DescriptionRandom, DescriptionSize: 64},
		Handset:    Handset{Linger: 5 * time.Second, PushDelay: 200 * time.Millisecond, PushJitter: 800 * time.Millisecond},
		Network:    Network{NATTimeout: 30 * time.Second},
		Backbone:   Backbone{UplinkBuffer: 200 * time.Millisecond},
		Phases:     []Phase{{Name: "phase-1", Duration: time.Minute, CallsPerSecond: 1000, RoamPerMinute: 0.05, RoamCrossCountry: 0.05}},
		Events: []Event{
			{At: 20 * time.Second, Action: "power_cut", Phones: 10, Over: 3 * time.Second, Countries: 1, RecoverAfter: Never},
			{At: 30 * time.Second, Action: "kill", Level: "each", Count: 1, Target: "busiest", Scope: ScopeMember, RecoverAfter: Never, RepeatUntil: Never},
		},
	}, workload)
}

func TestExplicitZeroOverridesDefault(t *testing.T) {
	workload, err := Parse("w.toml", []byte(minimal+"calls_per_second = 0\n[callee]\nring_time = \"0s\""))
	require.NoError(t, err)
	require.Zero(t, workload.Phases[0].CallsPerSecond)
	require.Zero(t, workload.Callee.RingTime)
}

func TestWindowsTextIsAccepted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "w.toml")
	require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+strings.ReplaceAll(minimal, "\n", "\r\n")), 0o600))
	_, err := Load(path)
	require.NoError(t, err)
}

func TestErrorsNameFileKeyAndCause(t *testing.T) {
	const event = minimal + "[[event]]\nat = \"1s\"\n"
	for text, expected := range map[string]string{
		"":                                 `w.toml: key "seed": is required`,
		header:                             `key "phase": is required`,
		header + "phase = []":              `key "phase": needs at least one element`,
		header + "[phase]":                 `key "phase": must be an array of tables, each written [[phase]], got a table`,
		header + "[[phase]]":               `key "phase[1].duration": is required`,
		header + "[[phase]]\nduration = 5": `key "phase[1].duration": must be a quoted duration`,
		"Seed = 1":                         `key "Seed": is unknown; the keys here are seed, phones`,
		"phones = 0":                       `key "phones": must be from 2 to 10000000, got 0`,
		"phones = 1.5":                     `key "phones": must be an integer, got 1.5`,
		"seed =\u00a01":                    `in "seed =\u00a01"`,
		"seed = 1\nphones = 1,000":         `w.toml:2:11: `,

		minimal + "call_per_second = 1":                       `key "phase[1].call_per_second": is unknown`,
		minimal + "calls_per_second = nan":                    `key "phase[1].calls_per_second": must be from 0 to`,
		minimal + "name = \"drain\"":                          `key "phase[1].name": "drain" is reserved`,
		minimal + "name = \"\\u001b[2J\"":                     `must hold no control character, got "\x1b[2J"`,
		minimal + "hot_country = 0.6\nhot_identity = 0.6":     `key "phase[1]": hot_country and hot_identity must sum to at most 1`,
		minimal + "[network]\nloss = 5":                       `key "network.loss": must be from 0 to 1, got 5`,
		minimal + "[network]\ndelay = \"-1s\"":                `key "network.delay": must be from 0s to 1m0s, got "-1s"`,
		minimal + "[callee]\nanswer = 1":                      `key "callee": answer, reject and ignore must sum to 1, got 1 + 0.1 + 0.2`,
		minimal + "[population]\nregister_once = true":        `must be 0 with population.register_once`,
		minimal + "[[flood]]\nkind = \"invite\"":              `key "flood[1].per_second": is required`,
		event + "action = \"explode\"":                        `key "event[1].action": must be one of power_cut, kill`,
		event + "action = \"kill\"":                           `key "event[1].level": is required`,
		event + "action = \"power_cut\"":                      `key "event[1].phones": is required`,
		event + "action = \"power_cut\"\nphones = 101":        `key "event[1].phones": is 101, but the workload has 100 phones`,
		event + "action = \"kill\"\nlevel = \"each\"\nover=1": `key "event[1].over": is unknown`,

		minimal + "[[event]]\nat = \"2m\"\naction = \"kill\"\nlevel = \"each\"": `key "event[1].at": is 2m0s, but the last phase ends at 1m0s`,
	} {
		_, err := Parse("w.toml", []byte(text))
		require.ErrorContains(t, err, expected, text)
	}
}

func TestLinkAndFaultErrorsNameKeyAndCause(t *testing.T) {
	const backbone, event = minimal + "[backbone]\n", minimal + "[[event]]\nat = '1s'\naction = 'partition'\nlevel = 'spine'\n"
	for text, expected := range map[string]string{
		backbone + "uplink_delays = '1ms'":                  `"backbone.uplink_delays": must be an array`,
		backbone + "uplink_delays = ['1ms']":                `has 1 elements, and needs at least 3`,
		backbone + "core_delays = ['1s', '1s', '1s', '1s']": `has 4 elements, and takes at most 3`,
		backbone + "core_delays = ['1ms', 2, '3ms']":        `"backbone.core_delays[2]": must be a quoted duration`,
		backbone + "uplink_loss = 1":                        `"backbone.uplink_loss": must be less than 1`,
		backbone + "uplink_mbit = 1e-9":                     `must be 0 or at least 0.001`,
		event + "from = ['moon']":                           `"event[1].from[1]": must be one of portal`,
		event + "from = ['portal']":                         `a spine has no link to a portal`,
		minimal + "[handset]\nsleep = 1\n[[event]]\nat = '1s'\naction = 'kill'\nlevel = 'push_gateway'\ncountry = 1": `needs a level of routers`,
		event + "scope = 'level'\ncount = 2":                                                         `"event[1].count": must be 1`,
		event + "scope = 'site'":                                                                     `"event[1].site": is required`,
		event + "scope = 'site'\nsite = 1\ncount = 2":                                                `"event[1].count": must be 1`,
		minimal + "[[event]]\nat = '1s'\naction = 'cut'":                                             `"event[1].country": is required`,
		minimal + "[[event]]\nat = '1s'\naction = 'kill'\nlevel = 'relay'\nscope = 'site'\nsite = 1": `needs the level spine, lighthouse or each`,
		minimal + "[handset]\npush_loss = 1":                                                         `"handset.push_loss": must be less than 1`,
		minimal + "[population]\nregional_home = 2":                                                  `"population.regional_home": must be from 0 to 1`,
		event + "period = '1s'":                                                                      `"event[1].period": is unknown`,
		event + "repeat_until = '9s'":                                                                `needs repeat_every`,
		event + "repeat_every = '1s'":                                                                `"event[1].recover_after": is required with repeat_every`,
		event + "repeat_every = '1s'\nrecover_after = '2s'":                                          `must be at most 1s`,
		event + "repeat_every = '1ms'\nrecover_after = '0s'":                                         `gives 59000 occurrences`,
	} {
		_, err := Parse("w.toml", []byte(text))
		require.ErrorContains(t, err, expected, text)
	}
}

func TestEventRepeatsUntilItsEnd(t *testing.T) {
	const event = minimal + "[[event]]\nat = '20s'\naction = 'kill'\nlevel = 'spine'\nrecover_after = '1s'\n"
	for keys, expected := range map[string][]time.Duration{
		"":                     {20 * time.Second},
		"repeat_every = '20s'": {20 * time.Second, 40 * time.Second},
		"repeat_every = '2s'\nrepeat_until = '25s'": {20 * time.Second, 22 * time.Second, 24 * time.Second},
	} {
		workload, err := Parse("w.toml", []byte(event+keys))
		require.NoError(t, err)
		require.Equal(t, expected, workload.ListStartTimes(&workload.Events[0]), keys)
	}
}

func TestWideAreaFieldDiffersOnlyInItsBackbone(t *testing.T) {
	field, err := Load("../../../workloads/field.toml")
	require.NoError(t, err)
	wideArea, err := Load("../../../workloads/field-wan.toml")
	require.NoError(t, err)
	require.False(t, field.Backbone.IsEmulated())
	require.True(t, wideArea.Backbone.IsEmulated())
	wideArea.Backbone = field.Backbone
	require.Equal(t, field, wideArea)
}

func listShippedWorkloads(tb testing.TB) []string {
	paths, err := filepath.Glob("../../../workloads/*.toml")
	require.NoError(tb, err)
	require.NotEmpty(tb, paths)
	return slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".topology.toml") })
}

func TestShippedWorkloadsLoad(t *testing.T) {
	for _, path := range listShippedWorkloads(t) {
		_, err := Load(path)
		require.NoError(t, err)
	}
}

func FuzzParse(f *testing.F) {
	for _, path := range listShippedWorkloads(f) {
		text, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		workload, err := Parse("w.toml", text)
		if err != nil {
			require.True(t, strings.HasPrefix(err.Error(), "w.toml"), err)
			return
		}
		require.GreaterOrEqual(t, workload.Phones, 2)
		require.Positive(t, workload.GetDuration())
	})
}
