/** Random choices that follow from a seed. */
export class Dice {
  #state: number;

  constructor(seed: number) {
    this.#state = Math.imul(seed + 1, 0x9e3779b9);
  }

  below(bound: number): number {
    this.#state = (Math.imul(this.#state, 1664525) + 1013904223) | 0;
    const mixed = Math.imul(this.#state ^ (this.#state >>> 15), 0x85ebca6b) >>> 0;
    return Math.floor((mixed / 2 ** 32) * bound);
  }

  pick<T>(...choices: T[]): T {
    return choices[this.below(choices.length)] as T;
  }

  /** Runs one of the functions. */
  either<T>(...choices: (() => T)[]): T {
    return this.pick(...choices)();
  }

  many<T>(count: number, make: (at: number) => T): T[] {
    return Array.from({ length: count }, (_, at) => make(at));
  }
}

/** `SEEDS=100..2000` names others than the first few. */
export function seeds(usualCount: number): number[] {
  const [first = 0, end = usualCount] = process.env.SEEDS?.split("..").map(Number) ?? [];
  return Array.from({ length: end - first }, (_, at) => first + at);
}
