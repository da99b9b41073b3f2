import { MistError } from "@vanterra/mist";
import english from "../locales/en.json";

export type StringKey = keyof typeof english;

const rightToLeftScripts = ["Arab", "Hebr", "Thaa", "Nkoo", "Syrc", "Adlm", "Rohg"];

/** The first of the user's languages that has strings. */
export const language =
  navigator.languages.flatMap((tag) => [tag, tag.replace(/-.*/, "")]).find((tag) => tag === "en" || tag in TRANSLATIONS) ?? "en";

export const direction = language !== "en" && rightToLeftScripts.includes(new Intl.Locale(language).maximize().script ?? "") ? "rtl" : "ltr";

export function isStringKey(key: string): key is StringKey {
  return key in english;
}

/** Each value, and an untranslated string, is isolated, so that its direction cannot reorder the text around it. */
export function translate(key: StringKey, values: Record<string, string | number> = {}): string {
  const template = TRANSLATIONS[language]?.[key] ?? (direction === "rtl" ? `\u2066${english[key]}\u2069` : english[key]);
  return template.replace(/\{(\w+)\}/g, (_, name: string) => `\u2068${values[name]?.toLocaleString(language)}\u2069`);
}

/** An error whose message is for the user. */
export class UserError extends Error {
  constructor(key: StringKey) {
    super(translate(key));
  }
}

export function describeError(error: unknown): string {
  if (error instanceof UserError) return error.message;
  const key = `error_${error instanceof MistError ? error.code : ""}`;
  if (isStringKey(key)) return translate(key);
  console.warn(error);
  return translate("error_other");
}
