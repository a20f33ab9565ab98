package android.content;

/** The only Android class that the generated bindings name. */
public class Context {}
