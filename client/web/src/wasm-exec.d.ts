/** The Go toolchain's `wasm_exec.js`, which the build supplies. It defines `globalThis.Go`. */
declare module "go-wasm-exec";
