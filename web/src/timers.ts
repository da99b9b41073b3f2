export function sleep(delayMillis: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMillis));
}
