// Rows and deadlines are dated by the network's clock, so the page compares them with that, and never with the device's.
import type { Wallet } from "../src/index.js";

let clock: Pick<Wallet, "now"> = Date;

export const useClockOf = (wallet: Wallet): void => void (clock = wallet);

export const networkNow = (): number => clock.now();
