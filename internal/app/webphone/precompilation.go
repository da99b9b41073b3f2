package webphone

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Chromium compiles each function at its first call, on the caller's thread, which is two thirds of the SDK's start. All instances
// of a module share its code, so other threads can make those first calls. See journal/web-start.md.

// StartupFunctionsPath lists the functions that a start calls, in order. A stale list only makes the start slower.
const StartupFunctionsPath = bindingsDirectory + "/internal/wasm/startup-functions.txt"

const (
	// precompilerCount is the number of exports "precompile0", "precompile1" and so on. client/web/src/module.ts calls them.
	precompilerCount = 3
	// goFunctionType is the index of (i32) -> i32. The parameter selects where a goroutine resumes, and is never negative.
	goFunctionType = 0
	// returnIfNegative is: i32.const 0, local.get 0, i32.const 0, i32.lt_s, br_if 0, drop.
	returnIfNegative = "\x41\x00\x20\x00\x41\x00\x48\x0d\x00\x1a"
	// callWithNegative is i32.const -1 and call, which the function's index follows.
	callWithNegative = "\x41\x7f\x10"
	dropOpcode       = 0x1a
)

// addPrecompilers makes the functions in names return at once for the argument -1, and adds the exports that call them with it. These
// take turns through names, so that together they stay ahead of the start.
func (m *wasmModule) addPrecompilers(names []string) error {
	importCount := m.readSection(importSectionID).readNumber() // Go imports only functions.
	var types []uint64
	var bodies [][]byte
	typeInput, codeInput := m.readSection(functionSectionID), m.readSection(codeSectionID)
	codeInput.readNumber() // Both sections have one entry for each function.
	typeInput.readEach(func() {
		types, bodies = append(types, typeInput.readNumber()), append(bodies, codeInput.readVector())
	})
	if err := cmp.Or(typeInput.getError(), codeInput.getError()); err != nil {
		return err
	}

	var calls [precompilerCount][]byte
	for order, index := range m.findFunctions(names) {
		if position := index - importCount; position < uint64(len(types)) && types[position] == goFunctionType {
			bodies[position] = prependCode(bodies[position], returnIfNegative)
			code := &calls[order%precompilerCount]
			*code = append(binary.AppendUvarint(append(*code, callWithNegative...), index), dropOpcode)
		}
	}
	for number, code := range calls {
		const functionExport, noLocals, returnZero = 0, "\x00", "\x41\x00\x0b"
		export := append(appendVector(nil, fmt.Appendf(nil, "precompile%d", number)), functionExport)
		m.appendEntry(exportSectionID, binary.AppendUvarint(export, importCount+uint64(len(bodies))))
		m.appendEntry(functionSectionID, []byte{goFunctionType})
		bodies = append(bodies, slices.Concat([]byte(noLocals), code, []byte(returnZero)))
	}
	section := binary.AppendUvarint(nil, uint64(len(bodies)))
	for _, body := range bodies {
		section = appendVector(section, body)
	}
	m.sections[codeSectionID] = section
	return nil
}

// findFunctions returns indexes in the order of names, each once. Several functions can have one name.
func (m *wasmModule) findFunctions(names []string) (indexes []uint64) {
	indexesByName := map[string][]uint64{}
	for _, index := range slices.Sorted(maps.Keys(m.functionNames)) {
		name := ShortenFunctionName(m.functionNames[index])
		indexesByName[name] = append(indexesByName[name], index)
	}
	for _, name := range names {
		indexes = append(indexes, indexesByName[name]...)
		delete(indexesByName, name)
	}
	return indexes
}

// ShortenFunctionName returns a function's line in StartupFunctionsPath. The name of a generic function spells out its types.
func ShortenFunctionName(name string) string {
	const maxLength = 120
	name = strings.ReplaceAll(name, "github.com_vanterra_mist_", "")
	return name[:min(len(name), maxLength)]
}

// prependCode inserts code after the declarations of a function's locals.
func prependCode(body []byte, code string) []byte {
	input := &wasmReader{rest: body}
	input.readEach(func() { input.readNumber(); input.readByte() })
	return slices.Concat(body[:len(body)-len(input.rest)], []byte(code), input.rest)
}
