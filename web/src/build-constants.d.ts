// `mist web build` replaces these names. The paths are relative to the page and to the service worker.

declare const WASM_PATH: string;
declare const WORKER_PATH: string;
declare const BOOTSTRAP_PATH: string;
/** Only in the service worker: the files of this build, and a name that changes with any of them. */
declare const CACHED_PATHS: string[];
declare const CACHE_NAME: string;
/** The strings of each language other than English, by its tag. */
declare const TRANSLATIONS: Record<string, Record<string, string>>;
