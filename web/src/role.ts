/** The field peer sends video to the expert. Either sends audio and files. */
export type Role = "field" | "expert";
