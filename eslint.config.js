import js from "@eslint/js";

export default [
  js.configs.recommended,
  // tsc knows the globals of browsers and of Node.js, and reports undefined names.
  { rules: { "no-undef": "off", eqeqeq: "error", "prefer-const": "error" } },
];
