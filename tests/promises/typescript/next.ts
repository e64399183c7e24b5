import { version } from "./game.js";

export default version(true);
